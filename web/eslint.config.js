import js from "@eslint/js";
import globals from "globals";

const message = "Create text nodes, so that data cannot become markup.";
const markupProperties = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  { ignores: ["vendor"] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: {
      eqeqeq: "error",
      "no-restricted-properties": [
        "error",
        ...markupProperties.map((property) => ({ property, message })),
      ],
      "prefer-const": "error",
    },
  },
  { files: ["test/**"], languageOptions: { globals: globals.node } },
];
