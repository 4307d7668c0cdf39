#pragma once

#include <string_view>

namespace paldera {

// Replaces the page's <main> every 3 s, and shows #stale while that fails. A reload would instead keep the old page
// unmarked while the server hangs, end on the browser's error page when it is down, and erase what is typed in the
// form.
inline constexpr std::string_view kPageScript = R"js("use strict";
const REFRESH_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 15000;
const STALE_AGE_MS = 10000;
let refreshTime = Date.now();

function hasSelection() {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(document.querySelector("main"), true);
}

async function refreshPage() {
  try {
    const response = await fetch(location.href, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const main = page.querySelector("main");
    if (main && !hasSelection()) {
      const shownForm = document.getElementById("token-form");
      const form = page.getElementById("token-form");
      if (form && !shownForm) document.querySelector("main").before(form);
      if (!form && shownForm) shownForm.remove();
      document.querySelector("main").replaceWith(main);
      refreshTime = Date.now();
    }
  } catch (error) {
    console.warn("cannot refresh the status", error);
  }
  updateBanner();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

function updateBanner() {
  const ageMs = Date.now() - refreshTime;
  document.body.classList.toggle("stale", ageMs > STALE_AGE_MS);
  document.body.classList.toggle("selected", hasSelection());
  document.getElementById("stale-age").textContent = Math.round(ageMs / 1000);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
setInterval(updateBanner, 1000);
)js";

}  // namespace paldera
