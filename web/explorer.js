// The search field, and the dialog that shows the record in the URL's fragment.

import { RETRY_DELAY_MS, getErrorCode, getErrorMessage, sleep } from "./api.js";
import { createElement, createFieldList, createLink, getElement, getField } from "./dom.js";
import { RECORD_ROUTES } from "./records.js";

const SEARCH_HELP =
  "Enter a block's height, an account's number, a fill's ID (0-0-12), a receipt as " +
  "MARKET/SEQUENCE (0/12), a transaction's digest, or an owner's public key.";
/** A repeated call cannot change these. */
const PERMANENT_CODES = ["invalid_argument", "unknown_cursor", "fill_pruned"];

/** The first match gives the paths that a query may mean.
 * @type {[RegExp, string[]][]} */
const SEARCH_PATTERNS = [
  [/^(?:fill ?)?(\d+-\d+-\d+)$/, ["fills/$1"]],
  [/^(?:receipt ?)?(\d+) ?[/ ] ?(\d+)$/, ["receipts/$1/$2"]],
  [/^(?:0x)?([0-9a-f]{64})$/, ["transactions/$1", "owners/$1"]],
  [/^(block|account) ?(\d+)$/, ["$1s/$2"]],
  [/^(\d+)$/, ["blocks/$1", "accounts/$1"]],
];

const dialog = /** @type {HTMLDialogElement} */ (getElement("record"));
/** Aborts the calls for the previous record. */
let controller = new AbortController();

/** A path that matches a route is invalid only if one of its numbers is out of range.
 * @param {unknown} error */
const describeLoadError = (error) =>
  getErrorCode(error) === "invalid_argument"
    ? "there is no such record: the number is out of range"
    : getErrorMessage(error);

/** @param {string} title @param {Node[]} content */
function renderRecord(title, content) {
  const element = getElement("record-content");
  getElement("record-title").textContent = title;
  // An equal rendering would only discard the focus and the selection.
  const text = content.map((node) => node.textContent).join("");
  if (element.textContent !== text) element.replaceChildren(...content);
  if (!dialog.open) dialog.showModal();
  if (!dialog.contains(document.activeElement)) getElement("record-close").focus();
}

/** Shows the record at the URL's fragment, and follows it until it is final.
 * @param {Catalog} catalog */
async function showRecord(catalog) {
  controller.abort();
  const { signal } = (controller = new AbortController());
  const path = location.hash.slice(2);
  if (path === "") return dialog.close();
  const route = RECORD_ROUTES.find(({ pattern }) => pattern.test(path));
  if (!route) return renderRecord("Unknown address", [createElement("p", {}, SEARCH_HELP)]);
  const values = route.pattern.exec(path)?.slice(1) ?? [];
  const title = path.replace(route.pattern, route.title);
  renderRecord(title, [createFieldList({ Status: "loading" })]);
  while (!signal.aborted) {
    const { content, isFinal } = await route
      .load({ catalog, signal }, ...values)
      .catch((error) => ({
        content: [createFieldList({ Error: describeLoadError(error) })],
        isFinal: PERMANENT_CODES.includes(getErrorCode(error) ?? ""),
      }));
    if (signal.aborted) return;
    renderRecord(title, content);
    if (isFinal) return;
    await sleep(RETRY_DELAY_MS);
  }
}

/** It sends nothing for an ambiguous query, so a secret key that is pasted here stays in the tab.
 * @param {string} text */
function searchRecords(text) {
  const query = text.trim().toLowerCase().replace(/[#,]/g, "").replace(/\s+/g, " ");
  const [pattern, templates] = SEARCH_PATTERNS.find(([pattern]) => pattern.test(query)) ?? [
    /$/,
    [],
  ];
  const paths = templates.map((template) => query.replace(pattern, template));
  if (paths.length === 1) return (location.hash = `/${paths[0]}`);
  const links = paths.map((path) =>
    createElement("p", {}, createLink(path, path.replace(/s\//, " "))),
  );
  return renderRecord("Search", links.length > 0 ? links : [createElement("p", {}, SEARCH_HELP)]);
}

/** @param {Catalog} catalog */
export function startExplorer(catalog) {
  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    searchRecords(getField("search", "query").value);
  };
  // Unlike `close`, this event precedes any later click.
  dialog.addEventListener("beforetoggle", () => {
    if (!dialog.open) return;
    controller.abort();
    if (location.hash) history.pushState(null, "", location.pathname + location.search);
  });
  addEventListener("hashchange", () => showRecord(catalog));
  showRecord(catalog);
}
