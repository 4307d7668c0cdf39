"""A headless Chromium that shows the status page."""

import contextlib
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from local_cluster import wait_until

CHROMIUM_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-sync",
    "--disable-background-networking",
    "--disable-component-update",
)


class StatusBrowser:
    def __init__(self, driver):
        self.driver = driver

    def open_page(self, server, token=None):
        self.driver.get(server.status_endpoint + (f"/?token={token}" if token else "/"))

    def set_screen_width(self, width):
        metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def read_text(self, selector):
        """The visible text of the first match. One script reads it, because the page replaces its elements."""
        script = (
            "const match = document.querySelector(arguments[0]); return match?.checkVisibility() && match.innerText"
        )
        return self.driver.execute_script(script, selector) or ""

    def read_attribute(self, selector, name):
        script = "return document.querySelector(arguments[0])?.getAttribute(arguments[1])"
        return self.driver.execute_script(script, selector, name)

    def count_elements(self, selector):
        return self.driver.execute_script("return document.querySelectorAll(arguments[0]).length", selector)

    def wait_for_text(self, selector, *expected_texts):
        def read_matching_text():
            text = self.read_text(selector)
            return text if all(expected in text for expected in expected_texts) else None

        return wait_until(read_matching_text, f"{selector} shows {expected_texts}")

    def list_clipped_elements(self):
        """Those that reach beyond the screen, or whose content is wider than they are."""
        return self.driver.execute_script(
            """return [...document.querySelectorAll("body, body *:not(svg *, input)")]
                 .filter(element => element.getBoundingClientRect().right > document.documentElement.clientWidth
                                    || element.scrollWidth > element.clientWidth + 1 && element.clientWidth > 0)
                 .map(element => element.outerHTML.slice(0, 120))"""
        )


@contextlib.contextmanager
def open_browser(profile_directory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.ignore_local_proxy_environment_variables()
    for flag in (*CHROMIUM_FLAGS, f"--user-data-dir={profile_directory}", *(["--no-sandbox"] * (os.geteuid() == 0))):
        options.add_argument(flag)
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        yield StatusBrowser(driver)
