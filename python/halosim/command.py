"""Finds and runs the `halo` command."""

from __future__ import annotations

import atexit
import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import threading
import warnings
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any, Callable

from halosim.children import adopt
from halosim.display import say
from halosim.errors import BadInput, HaloError, HaloWarning, RunFailed
from halosim.installation import cache_folder, find_halo

Event = dict[str, Any]
BAD_INPUT_CODE = 2
WITH_PANDAS = "\nIn Python, do that with pandas, and give the DataFrame."


def advice_in(errors: str) -> str:
    """The command's complaint, without the remarks before it, and without what only a shell's user needs."""
    complaint = re.split(r"^halo: ", errors, maxsplit=1, flags=re.MULTILINE)[-1]
    complaint = complaint.removesuffix("Run with --help for more information.").rstrip()
    complaint = complaint.replace("another --dir, or give --overwrite", "another dir, or give overwrite=True")
    complaint = complaint.replace("unless --from gives it", "unless the first state is a run")
    # A FirstState's file is gone by now, and its author never saw it.
    complaint = re.sub(
        r"^.*/halosim-\w+/\d+/first_state(, /(agents|grids)/)?",
        lambda path: "first_state" + ", " * bool(path[1]),
        complaint,
    )
    complaint = complaint.replace("give --as-is", "give as_is=True")
    complaint = re.sub(
        "([gG]ive|also named) "
        "--(stored-model|from-here|past-treatments|other-compiler|without-past|any-owner)",
        lambda hint: f"{hint[1]} {hint[2].replace('-', '_')}=True",
        complaint,
    )
    if re.search(r" --(decimal-comma|skip-lines|rename|recode|kind-column|ignore|origin)\b", complaint):
        complaint = complaint.removesuffix(WITH_PANDAS) + WITH_PANDAS
    return re.sub(r"^--([a-z-]+)", lambda option: option[1].replace("-", "_"), complaint)


def with_short_paths(text: str) -> str:
    """A model that was given as text is in a file whose folder means nothing to its author."""
    return re.sub(re.escape(str(cache_folder())) + "/sources/[0-9a-f]{16}/", "", text)


def failure(code: int, errors: str) -> HaloError:
    if code == -signal.SIGKILL:
        errors += "halo: it was ended by SIGKILL, as when the machine runs out of memory"
    errors = with_short_paths(errors).strip() or f"halo ended with code {code}"
    return BadInput(advice_in(errors)) if code == BAD_INPUT_CODE else RunFailed(errors)


def warn(text: str) -> None:
    warnings.warn(
        with_short_paths(text), HaloWarning, stacklevel=1
    )  # one place, so that Python shows each text once


def warnings_in(errors: str) -> list[str]:
    """On standard error, a warning's later lines are indented."""
    found = re.findall(r"^Warning: (.*(?:\n  .*)*)", errors, flags=re.MULTILINE)
    return [text.replace("\n  ", "\n") for text in found]


def show_print(event: Event) -> None:
    say(f"[step {event['step']}, {event['source']}] {event['text']}")


def pass_on(errors: str, show_prints: bool = True) -> None:
    """Issues the warnings, and shows the model's prints, of a command that ran without --json."""
    for text in warnings_in(errors):
        warn(text)
    for line in re.findall(r"^\[step \d+, .*", errors, flags=re.MULTILINE) if show_prints else []:
        say(line)


def completed(
    *arguments: str, env: dict[str, str] | None = None, stdin: int = subprocess.DEVNULL
) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [find_halo(), *arguments],
        stdin=stdin,
        capture_output=True,
        text=True,
        errors="replace",
        env=env,
    )


def completed_with_help(
    arguments: Sequence[str], answer: Callable[[str], bytes]
) -> subprocess.CompletedProcess[str]:
    """The command may ask one question. This thread answers it, so that `pdb` and an interrupt work."""
    ours, theirs = socket.socketpair()
    with ThreadPoolExecutor(1) as pool, ours, ours.makefile(encoding="utf-8") as questions:
        done = pool.submit(completed, *arguments, stdin=theirs.fileno())
        done.add_done_callback(lambda _: theirs.close())
        if question := questions.read():
            with contextlib.suppress(BrokenPipeError):
                ours.sendall(answer(question))
            ours.shutdown(socket.SHUT_WR)
        return done.result()


def verdict(*arguments: str, answer: Callable[[str], bytes] | None = None) -> str:
    """Like `call`, for a command that prints its findings. If it fails, the error has those too."""
    done = completed_with_help(arguments, answer) if answer else completed(*arguments)
    pass_on(done.stderr, show_prints=False)
    if done.returncode != 0:
        raise failure(done.returncode, done.stdout + done.stderr)
    return done.stdout.rstrip()


def call(*arguments: str, env: dict[str, str] | None = None) -> str:
    """Runs a command to its end, and returns what it printed."""
    done = completed(*arguments, env=env)
    pass_on(done.stderr, show_prints=arguments[0] == "observe")
    if "--json" in arguments:
        for line in done.stdout.split("\n"):
            if line.startswith('{"event":"print"'):
                show_print(json.loads(line))
    if done.returncode != 0:
        raise failure(done.returncode, done.stderr)
    return done.stdout


@contextlib.contextmanager
def output_of(*arguments: str) -> Iterator[IO[bytes]]:
    """A command's output as it comes. Raise EOFError if that ends too soon. To leave ends the command."""
    with (
        tempfile.TemporaryFile("w+", errors="replace") as errors,
        subprocess.Popen(
            [find_halo(), *arguments], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors
        ) as process,
    ):
        assert process.stdout
        try:
            yield process.stdout
        except EOFError:
            code = process.wait()
            errors.seek(0)
            raise failure(code, errors.read()) from None
        finally:
            process.kill()
        errors.seek(0)
        pass_on(errors.read())


def event_in(line: str) -> Event | None:
    """A model that writes straight to the file descriptor can put its own text around the events."""
    start = line.find('{"')
    with contextlib.suppress(ValueError):
        event: Event | None = json.loads(line[start:]) if start >= 0 else None
        return event
    return None


def events_of(*arguments: str) -> list[Event]:
    """Runs a command to its end, and returns its events."""
    return [event for line in call(*arguments, "--json").split("\n") if (event := event_in(line))]


class Background:
    """A command that goes on whether or not anyone reads its events. It ends when Python does."""

    def __init__(
        self, *arguments: str, keep: contextlib.ExitStack | None = None, show_prints: bool = True
    ) -> None:
        """`keep` holds whatever the command needs, and is closed when the command has ended."""
        self._resources = keep or contextlib.ExitStack()
        self._errors = self._resources.enter_context(tempfile.TemporaryFile("w+", errors="replace"))  # noqa: SIM115
        self._process = subprocess.Popen(
            [find_halo(), *arguments, "--json"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=self._errors,
            text=True,
            errors="replace",
            # Terminals and notebooks signal a whole group. The command saves when it loses its reader.
            # But only the main thread hears of an interrupt, so another's command must hear it itself.
            start_new_session=threading.current_thread() is threading.main_thread(),
            env=os.environ | {"HALO_PATIENT": "1"},
        )
        adopt(self._process)
        self._show_prints = show_prints
        self._events: list[Event] = []
        self._warned = 0  # how many events have been looked at for warnings and prints
        self._failure: HaloError | None = None
        self._is_failure_heard = False
        self._ended = False
        self._news = threading.Condition()
        self._reader = threading.Thread(target=self._read, daemon=True)
        atexit.register(self.end)
        self._reader.start()

    def _read(self) -> None:
        assert self._process.stdout
        with self._resources, self._process.stdout as lines:
            for line in lines:  # the last has no end if the command was killed as it wrote
                if line.endswith("\n") and (event := event_in(line)) and "event" in event:
                    self._add(event)
            code = self._process.wait()
            if code != 0 and not any(event["event"] == "stopped" for event in self._events):
                self._errors.seek(0)
                self._failure = failure(code, self._errors.read())
        atexit.unregister(self.end)
        with self._news:
            self._ended = True
            self._news.notify_all()

    def _add(self, event: Event) -> None:
        event.pop("ledger", None)  # Run.observables reads these when they are wanted
        event.pop("observables", None)
        with self._news:
            self._events.append(event)
            self._news.notify_all()

    def events(self) -> Iterator[Event]:
        """Every event from the first, as it comes. Raises at the end if the command has failed.

        Each warning and each printed line is passed on once, by the first reader that reaches it.
        """
        seen = 0
        while True:
            with self._news:
                while seen == len(self._events) and not self._ended:
                    self._news.wait()
                if seen == len(self._events):
                    break
                event, is_new = self._events[seen], seen >= self._warned
                self._warned = max(self._warned, seen + 1)
            if is_new and event["event"] == "warning":
                warn(event["text"])
            if is_new and event["event"] == "print" and self._show_prints:
                show_print(event)
            yield event
            seen += 1
        if self._failure:
            self._is_failure_heard = True
            raise self._failure

    def raise_unheard_failure(self) -> None:
        """A command that was asked to end before it could heed that has not failed."""
        if self._failure and not self._is_failure_heard and self._process.returncode != -signal.SIGTERM:
            self._is_failure_heard = True
            raise self._failure

    @property
    def has_ended(self) -> bool:
        return self._ended

    @property
    def has_failed(self) -> bool:
        return self._failure is not None

    def is_behind(self, step: int) -> bool:
        """Whether the command did begin, but has told of no saved step as late as this."""
        told = (event["step"] for event in self._events if event["event"] in ("saved", "stopped", "done"))
        return bool(self._events) and max(told, default=-1) < step

    def ask_to_end(self) -> None:
        self._process.terminate()

    def end(self) -> None:
        """Asks the command to end, and waits until it has. A run saves the step that it has reached."""
        self.ask_to_end()
        try:
            self._reader.join()
        except KeyboardInterrupt:  # the user will not wait for that save
            self._process.send_signal(signal.SIGINT)
            raise
