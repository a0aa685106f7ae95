// Builds elements. Strings always become text nodes, so no data can inject markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export const createSpan = (className, text = "") => createElement("span", { className }, text);

export function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

export function renderTable(table, headings, rows) {
  const cells = headings.map((heading) => createElement("th", {}, heading));
  table.replaceChildren(createElement("tr", {}, ...cells), ...rows);
}

export function renderFields(list, fields) {
  const createField = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  list.replaceChildren(...Object.entries(fields).map(createField));
}

/** Draws a committee as a square grid. */
export function renderMembers(grid, memberCount, getClassName) {
  grid.style.setProperty("--columns", Math.ceil(Math.sqrt(memberCount)));
  const createMember = (_, index) =>
    createElement("span", { className: getClassName(index), title: `Member ${index}` });
  grid.replaceChildren(...Array.from({ length: memberCount }, createMember));
}

/** Returns a function that runs `render` at most once per frame, until `signal` aborts. */
export function createScheduler(render, signal) {
  let isScheduled = false;
  return () => {
    if (isScheduled) return;
    isScheduled = true;
    requestAnimationFrame(() => {
      isScheduled = false;
      if (!signal?.aborted) render();
    });
  };
}

/** Calls `onSelect` with the nearest element that matches `selector`. A live row can be replaced
 * between a press and its release, which would cancel a click. */
export function listenForPress(parent, selector, onSelect, signal) {
  const handlePress = (event) => {
    const element = event.target.closest(selector);
    if (element && event.button === 0) onSelect(element);
  };
  parent.addEventListener("mousedown", handlePress, { signal });
}
