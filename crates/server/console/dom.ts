// Building the page. Whatever comes from a cluster or its players goes in as text, never as markup.

export const find = <T extends HTMLElement>(selector: string) => document.querySelector(selector) as T;

export function make(tag: string, ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

export function pill(state: string): HTMLElement {
  const element = make("span", state);
  element.className = "pill";
  element.dataset.state = state;
  return element;
}

export function fillTable(selector: string, headings: string[], rows: unknown[][]): void {
  const cell = (value: unknown) => make("td", value instanceof Node ? value : String(value ?? "–"));
  const head = make("tr", ...headings.map((heading) => make("th", heading)));
  find(selector).replaceChildren(make("table", head, ...rows.map((row) => make("tr", ...row.map(cell)))));
}

/** Leaves the choice as it is, if it is still there. */
export function fillSelect(select: HTMLSelectElement, names: string[]): void {
  if ([...select.options].map((option) => option.value).join() === names.join()) return;
  const chosen = select.value;
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
}
