// Loads the embedded data, or polls for it during a live run.

const RETRY_INTERVAL_MS = 1000;
/** A server that is stopped, or behind a broken tunnel, accepts a request and never answers. */
const POLL_TIMEOUT_MS = 20_000;
const DRAG_CHECK_INTERVAL_MS = 50;

const waitForDuration = (duration) => new Promise((resolve) => setTimeout(resolve, duration));

/** Decodes JSON in gzip in base64. */
async function decodeData(encoded) {
  const { body } = await fetch(`data:application/gzip;base64,${encoded}`);
  return new Response(body.pipeThrough(new DecompressionStream("gzip"))).json();
}

function showNotice(text) {
  Object.assign(document.getElementById("notice"), { textContent: text, hidden: !text });
}

/** Returns the response's text, or null after any failure. */
async function fetchText(path) {
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
    return response.ok ? await response.text() : null;
  } catch {
    return null;
  }
}

/** Polls until the run has ended. A redraw waits while a mouse button is down, so that it does not end a drag. */
async function followLiveRun(main) {
  const showRun = createRunPage(main);
  let [run, previousData, isDrawPending] = [null, null, false];
  const drawAfterDrag = async () => {
    isDrawPending = true;
    while (main.matches(":active")) await waitForDuration(DRAG_CHECK_INTERVAL_MS);
    isDrawPending = false;
    showRun(run);
  };
  for (;;) {
    const encoded = await fetchText(previousData ? "next-data" : "data");
    if (encoded !== previousData) {
      run = encoded ? await decodeData(encoded) : { ...run, state: "disconnected" };
      previousData = encoded;
      if (!isDrawPending) drawAfterDrag().catch(showError);
    }
    if (encoded && run.state !== "live") {
      return showNotice("The run has ended. This page is saved as report.html in its directory.");
    }
    showNotice(encoded ? "" : "The run does not answer. If it has ended, open report.html in its directory.");
    if (!encoded) await waitForDuration(RETRY_INTERVAL_MS);
  }
}

async function showReport() {
  const [main, encoded] = [document.querySelector("main"), document.getElementById("data").textContent];
  if (!encoded) return followLiveRun(main);
  const data = await decodeData(encoded);
  if (data.kind === "sweep") showSweepPage(main, data);
  else createRunPage(main)(data);
}

function showError(error) {
  showNotice(`The report cannot be shown: ${error.message}`);
  throw error;
}

showReport().catch(showError);
