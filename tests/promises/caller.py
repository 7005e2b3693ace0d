"""Runs halo's public commands, and writes all that they are given and print to the record."""

import itertools
import json
import subprocess
import tempfile
import threading
import time

from record import Call

GIVE_UP_S = 8  # what a command is told to wait for an answer
LONGEST_CALL_S = 40


class Caller:
    def __init__(self, halo, cluster_file, writer, place=lambda client, via: []):
        """`place` gives the words before a command, which may put it on one side of a partition."""
        self.halo, self.cluster_file, self.writer = str(halo), str(cluster_file), writer
        self._place = place
        self._ids = itertools.count(1)
        self.listeners = []  # each is called with (call, event), on the call's thread

    def ask(self, client, run, argv, via, cluster_file=None, **limits):
        """A command to the cluster, by way of the node `via`."""
        connection = ["--cluster", cluster_file or self.cluster_file, "--via", via]
        patience = [] if "--timeout" in argv else ["--timeout", GIVE_UP_S]
        return self.call(client, run, [*argv, *connection, *patience], self._place(client, via), **limits)

    def call(self, client, run, argv, prefix=(), seconds=LONGEST_CALL_S, until=None, enough=None):
        """The command is killed after `seconds`, when the threading.Event `until` is set, or when it has
        printed an event for which `enough` is true."""
        call = Call(next(self._ids), client, run, [str(word) for word in argv])
        self.writer.add("call", id=call.id, client=client, run=run, argv=call.argv)
        with tempfile.TemporaryFile("w+", errors="replace") as errors:
            process = subprocess.Popen(
                [*prefix, self.halo, *call.argv], stdout=subprocess.PIPE, stderr=errors, text=True
            )
            reader = threading.Thread(target=self._read, args=(call, process.stdout))
            reader.start()
            deadline = time.monotonic() + seconds
            while reader.is_alive() and time.monotonic() < deadline and not (until and until.is_set()):
                reader.join(0.1)
                if enough and any(enough(event) for _, event in call.lines):
                    break
            cut_short = reader.is_alive()
            if cut_short:
                process.kill()
            reader.join()
            code = process.wait()
            errors.seek(0)
            call.code, call.stderr = None if cut_short else code, errors.read()[-2000:]
        self.writer.add("exit", id=call.id, code=call.code, stderr=call.stderr)
        return call

    def _read(self, call, output):
        with output:
            for line in output:
                if not line.endswith("\n"):
                    return  # killed in the middle of it
                try:
                    event = json.loads(line)
                except ValueError:
                    event = {"text": line}
                call.lines.append((None, event))
                self.writer.add("line", id=call.id, event=event)
                for listener in self.listeners:
                    listener(call, event)
