"""`halo serve`, and a real browser to look at it with."""

import contextlib
import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import UNPACKED, Process, wait_until


class Served(Process):
    """Use it in `with`."""

    def __init__(self, source, *options, prefix=()):
        super().__init__("serve", source, "--port=0", *options, prefix=prefix)
        self.prefix = prefix
        wait_until(lambda: self.lines or self.popen.poll() is not None, "the address")
        assert self.lines, self.errors
        self.page = self.lines[0].split()[-1]
        self.port = int(self.page.split(":")[2].split("/")[0])
        self.credentials = {"Authorization": f"Bearer {self.page.partition('#token=')[2]}"}

    def get(self, path, **headers):
        """The status and the body."""
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}{path}", headers=headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def json(self, path):
        """Waits until there is content."""
        return json.loads(wait_until(lambda: self._body(path), path))

    def _body(self, path):
        if not self.prefix:
            return self.get(path, **self.credentials)[1]
        script = f"""import http.client
server = http.client.HTTPConnection("127.0.0.1", {self.port})
server.request("GET", {path!r}, headers={self.credentials!r})
print(server.getresponse().read().decode(), end="")"""
        return subprocess.check_output([*self.prefix, sys.executable, "-c", script], text=True)


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = "/usr/lib/chromium/chromium-headless-shell"
        for argument in (
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--no-proxy-server",
            "--window-size=1400,1080",
        ):
            options.add_argument(argument)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        super().__init__(service=Service(str(UNPACKED / "usr/bin/chromedriver")), options=options)

    def part(self, name):
        return self.find_element(By.ID, name)

    def shows(self, name, text):
        wait_until(lambda: text in self.part(name).text, f"'{text}' in #{name}")

    def pixels(self, canvas):
        return self.execute_script("return arguments[0].toDataURL()", self.part(canvas))

    def share_painted(self, canvas):
        script = """const canvas = arguments[0];
                    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
                    const painted = data.filter((value, index) => index % 4 === 3 && value > 0);
                    return 4 * painted.length / data.length;"""
        return self.execute_script(script, self.part(canvas))

    @contextlib.contextmanager
    def redrawing(self, canvas):
        """Waits afterwards until the canvas has changed."""
        before = self.pixels(canvas)
        yield
        wait_until(lambda: self.pixels(canvas) != before, f"#{canvas} to change")

    def complaints(self):
        """Script errors, failed requests, and requests to other sites, which the page's policy blocks."""
        return [entry["message"] for entry in self.get_log("browser")]

    def keep_picture(self, name):
        if folder := os.environ.get("HALO_SCREENSHOTS"):
            self.save_screenshot(str(Path(folder) / f"{name}.png"))
