// State that outlasts a redraw: the view in the URL's fragment, and the focus, open details and scroll positions.

const readViewParameters = () => new URLSearchParams(location.hash.slice(1));

/** Calls `redraw` after `updateView`, after Back or Forward, and after the fragment is edited. */
const addViewListener = (redraw) => addEventListener("popstate", redraw);

/** Adds a history entry in which the parameters in `changes` are set, or removed if they are null, and shows it. */
function updateView(changes) {
  const parameters = readViewParameters();
  for (const [name, value] of Object.entries(changes)) {
    if (value === null) parameters.delete(name);
    else parameters.set(name, value);
  }
  if (String(parameters) !== String(readViewParameters())) history.pushState(null, "", `#${parameters}`);
  dispatchEvent(new PopStateEvent("popstate"));
}

/** Maps a key that a redraw does not change to each element in `container` that can have focus or be open. */
function indexStatefulElements(container) {
  const getName = (element) => {
    const label = element.matches("a, button, summary") ? element.textContent : element.ariaLabel;
    return [element.closest("[id]")?.id, element.tagName, label].join();
  };
  const groups = d3.groups(container.querySelectorAll("a, button, input, select, summary, details, .scroll"), getName);
  return new Map(groups.flatMap(([name, elements]) => elements.map((element, index) => [`${name},${index}`, element])));
}

/** Replaces the children of `container`, and gives each new control the state of the one that it replaces. */
function replaceContent(container, ...children) {
  const states = Array.from(indexStatefulElements(container), ([key, element]) => {
    const { open, scrollLeft, scrollTop, selectionStart, selectionEnd, selectionDirection } = element;
    const selection = Number.isInteger(selectionStart) && [selectionStart, selectionEnd, selectionDirection];
    return { key, open, scrollLeft, scrollTop, selection, hasFocus: element === document.activeElement };
  });
  container.replaceChildren(...children);
  const elements = indexStatefulElements(container);
  for (const { key, open, scrollLeft, scrollTop, selection, hasFocus } of states) {
    const element = elements.get(key);
    if (!element) continue;
    if (open) element.open = true;
    if (scrollLeft || scrollTop) element.scrollTo(scrollLeft, scrollTop);
    if (hasFocus) element.focus({ preventScroll: true });
    if (hasFocus && selection) element.setSelectionRange(...selection);
  }
}

/** Stores the tables' state and the scroll positions in the history entry at a click on a link, and restores the positions. */
function keepPositionAcrossLinks(main) {
  const listScrollers = () => [document.scrollingElement, ...main.querySelectorAll(".scroll")];
  history.state?.positions.forEach((position, index) => listScrollers()[index]?.scrollTo(...position));
  main.addEventListener("click", ({ target }) => {
    if (!target.closest("a")) return;
    const positions = listScrollers().map(({ scrollLeft, scrollTop }) => [scrollLeft, scrollTop]);
    history.replaceState({ tableStates, positions }, "");
  });
}
