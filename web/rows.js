// A live list whose rows do not move while the user points at it or has the keyboard focus in it.

import { DOUBLE_CLICK_MS } from "./dom.js";

/** @template Item @template {HTMLElement} Row */
export class RowList {
  /** @type {Map<string, Row>} In document order. */
  #rows = new Map();
  #parent;
  #options;
  #heldUntilMs = 0;

  /** `updateRow` gets no item if the row stays only because the list is held. `onRelease` must
   * render again.
   * @param {HTMLElement} parent
   * @param {{area: HTMLElement, signal: AbortSignal, onRelease: () => void,
   *   createRow: (item: Item) => Row, updateRow: (row: Row, item?: Item) => void}} options */
  constructor(parent, options) {
    const { area, signal, onRelease } = options;
    this.#parent = parent;
    this.#options = options;
    // A tap's click follows the end of the touch.
    const release = () => {
      this.#heldUntilMs = performance.now() + DOUBLE_CLICK_MS;
      setTimeout(onRelease, DOUBLE_CLICK_MS + 1);
    };
    area.addEventListener("pointerover", () => (this.#heldUntilMs = Infinity), { signal });
    area.addEventListener("pointerleave", release, { signal });
    area.addEventListener("focusout", () => setTimeout(onRelease), { signal });
    parent.replaceChildren();
    signal.addEventListener("abort", () => parent.classList.remove("held"));
  }

  get isHeld() {
    const hasFocus = this.#options.area.querySelector(
      ":is(tr, .level):focus-visible, td :focus-visible",
    );
    return performance.now() < this.#heldUntilMs || hasFocus !== null;
  }

  /** A held list gains only rows that follow all of its present ones.
   * @param {Map<string, Item>} items In display order. */
  renderItems(items) {
    const [previousRows, keys] = [this.#rows, [...items.keys()]];
    let shownKeys = keys;
    if (this.isHeld && previousRows.size > 0) {
      const lastIndex = keys.findLastIndex((key) => previousRows.has(key));
      shownKeys = [...previousRows.keys(), ...(lastIndex < 0 ? [] : keys.slice(lastIndex + 1))];
    }
    this.#rows = new Map();
    for (const key of shownKeys) {
      const item = items.get(key);
      const row = previousRows.get(key) ?? this.#options.createRow(/** @type {Item} */ (item));
      this.#options.updateRow(row, item);
      this.#rows.set(key, row);
    }
    previousRows.forEach((row, key) => this.#rows.has(key) || row.remove());
    let nextElement = this.#parent.firstElementChild;
    for (const row of this.#rows.values()) {
      if (row === nextElement) nextElement = row.nextElementSibling;
      else this.#parent.insertBefore(row, nextElement);
    }
    this.#parent.classList.toggle("held", String(shownKeys) !== String(keys));
  }
}

/** Makes `area` one tab stop. The arrow keys move between its rows that have a `tabIndex`,
 * and Enter clicks one.
 * @param {HTMLElement} area @param {() => HTMLElement | null} [findFirstRow] */
export function enableArrowKeys(area, findFirstRow) {
  const selector = ":is(tr, .level)[tabindex]";
  area.tabIndex = 0;
  // A focus that a click left behind would hold the list.
  area.addEventListener("mousedown", (event) => {
    if (event.target instanceof Element && event.target.closest(selector)) event.preventDefault();
  });
  area.addEventListener("keydown", (event) => {
    const rows = /** @type {HTMLElement[]} */ ([...area.querySelectorAll(selector)]);
    const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
    const row = rows.find((row) => row === event.target);
    if (step && row) {
      // The asks are displayed in reverse order.
      /** @param {HTMLElement} element */
      const getPosition = (element) => {
        const parent = /** @type {HTMLElement} */ (element.parentElement);
        return parent.offsetTop * 1e6 + element.offsetTop;
      };
      rows.sort((left, right) => getPosition(left) - getPosition(right));
      rows[rows.indexOf(row) + step]?.focus();
    } else if (step) (findFirstRow?.() ?? rows[0])?.focus();
    else if (row && event.key === "Enter") row.click();
    else if (row && event.key === "Escape") area.focus();
    else return;
    event.preventDefault();
  });
}
