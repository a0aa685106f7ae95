// The messages below the order form: one line per operation, so that none replaces another's.

import { getErrorMessage } from "./api.js";
import { getElement } from "./dom.js";

const RETRY_TEXT = "No confirmation yet, and it may have executed. Checking";

/** Returns a function that shows that `subject` has no outcome yet, with the last refusal if any.
 * @param {(text: string) => void} showProgress @param {string} subject */
export const createRetryHandler =
  (showProgress, subject) =>
  (refusal = "") =>
    showProgress(`${RETRY_TEXT}: ${subject}${refusal}`);

/** @type {{text: string, isPending: boolean, isFailure: boolean}[]} */
let outcomes = [];

function renderOutcomes() {
  Object.assign(getElement("ticket-result"), {
    className: outcomes.some(({ isFailure }) => isFailure) ? "failure" : "",
    textContent: outcomes
      .map(({ text }) => text)
      .filter(Boolean)
      .join("\n"),
  });
}

/** Shows the text that `run` returns, or its error. It removes the finished operations' lines,
 * unless `keepsLines` is true.
 * @param {(showProgress: (text: string) => void) => Promise<string>} run */
export async function reportOutcome(run, keepsLines = false) {
  const outcome = { text: "", isPending: true, isFailure: false };
  outcomes = [...outcomes.filter(({ isPending }) => isPending || keepsLines), outcome];
  /** @param {string} text */
  const showText = (text) => {
    outcome.text = text;
    renderOutcomes();
  };
  renderOutcomes();
  try {
    showText(await run(showText));
  } catch (error) {
    outcome.isFailure = true;
    showText(getErrorMessage(error));
  }
  outcome.isPending = false;
}
