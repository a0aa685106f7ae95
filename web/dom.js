// Builds elements. Strings always become text nodes, so no data can inject markup.

/** The longest delay between the two clicks of a double click, by most systems' default. */
export const DOUBLE_CLICK_MS = 500;

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} formId @param {string} name */
export function getField(formId, name) {
  const form = /** @type {HTMLFormElement} */ (getElement(formId));
  return /** @type {{value: string}} */ (form.elements.namedItem(name));
}

/** @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tagName @param {Partial<HTMLElementTagNameMap[Tag]>} properties @param {...(Node | string)} children */
export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** @param {string} className */
export const createSpan = (className, text = "") => createElement("span", { className }, text);

/** @param {(Node | string)[]} cells */
export function createRow(cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** Returns the table's body.
 * @param {HTMLElement} table @param {string[]} headings @param {Node[]} rows */
export function renderTable(table, headings, rows) {
  const cells = headings.map((heading) => createElement("th", {}, heading));
  const body = createElement("tbody", {}, ...rows);
  table.replaceChildren(createElement("thead", {}, createElement("tr", {}, ...cells)), body);
  return body;
}

/** Returns the table inside an element that scrolls.
 * @param {string[]} headings @param {Node[]} rows */
export function createTable(headings, rows) {
  const table = createElement("table", {});
  renderTable(table, headings, rows);
  return createElement("div", { className: "scroll" }, table);
}

/** An assignment of equal text would clear a selection, and repeat a screen reader's announcement.
 * @param {Element} element @param {string} text */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} path A record of the explorer. @param {string} text */
export const createLink = (path, text) => createElement("a", { href: `#/${path}` }, text);

/** Points the link `id` at a record of the explorer, or hides it.
 * @param {string} id @param {string} [path] */
export function setLink(id, path) {
  Object.assign(getElement(id), { href: `#/${path ?? ""}`, hidden: path === undefined });
}

/** @param {Record<string, Node | string>} fields */
export function createFieldList(fields) {
  const list = createElement("dl", {});
  renderFields(list, fields);
  return list;
}

/** @param {HTMLElement} list @param {Record<string, Node | string>} fields */
export function renderFields(list, fields) {
  /** @param {[string, Node | string]} field */
  const createField = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  list.replaceChildren(...Object.entries(fields).map(createField));
}

/** Draws a committee as a square grid.
 * @param {HTMLElement} grid @param {number} memberCount @param {(index: number) => string} getClassName */
export function renderMembers(grid, memberCount, getClassName) {
  grid.style.setProperty("--columns", String(Math.ceil(Math.sqrt(memberCount))));
  /** @param {unknown} _ @param {number} index */
  const createMember = (_, index) =>
    createElement("span", { className: getClassName(index), title: `Member ${index}` });
  grid.replaceChildren(...Array.from({ length: memberCount }, createMember));
}

/** Returns a function that runs `render` at most once per frame, until `signal` aborts.
 * @param {() => void} render @param {AbortSignal} signal */
export function createScheduler(render, signal) {
  let isScheduled = false;
  return () => {
    if (isScheduled) return;
    isScheduled = true;
    requestAnimationFrame(() => {
      isScheduled = false;
      if (!signal.aborted) render();
    });
  };
}

/** Discards a held Enter key, and the second click of a double click on `selector`.
 * @param {HTMLElement} parent @param {string} selector @param {AbortSignal} [signal] */
export function ignoreRepeatedInput(parent, selector, signal) {
  /** @param {MouseEvent | KeyboardEvent} event */
  const discardRepeat = (event) => {
    const isRepeat =
      event instanceof KeyboardEvent
        ? event.repeat && event.key === "Enter"
        : event.detail > 1 && findTarget(event, selector);
    if (!isRepeat) return;
    event.preventDefault();
    event.stopPropagation();
  };
  parent.addEventListener("click", discardRepeat, { capture: true, signal });
  parent.addEventListener("keydown", discardRepeat, { capture: true, signal });
}

/** @param {Event} event @param {string} selector @returns {HTMLElement | null} */
function findTarget({ target }, selector) {
  return target instanceof Element ? target.closest(selector) : null;
}
