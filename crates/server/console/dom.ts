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

/** Marks an element, so that `fill` finds it again when its neighbours come and go. */
function keyed(key: string, element: HTMLElement): HTMLElement {
  element.dataset.key = key;
  return element;
}

/** Gives an element these children. What is already right is left alone, so text that is selected in it stays so. */
export function fill(selector: string, ...children: (Node | string)[]): void {
  patch(find(selector), make("div", ...children));
}

function patch(shown: Node, wanted: Node): void {
  const keyOf = (node: Node) => (node as HTMLElement).dataset?.key;
  const children = [...wanted.childNodes];
  const keys = new Set(children.map(keyOf));
  for (const old of [...shown.childNodes]) if (!keys.has(keyOf(old))) old.remove();
  children.forEach((child, index) => {
    const old = shown.childNodes[index] ?? null;
    if (!old || keyOf(old) !== keyOf(child)) shown.insertBefore(child, old);
    else if (old.cloneNode().isEqualNode(child.cloneNode())) patch(old, child);
    else old.replaceWith(child);
  });
  while (shown.childNodes.length > children.length) shown.lastChild!.remove();
}

/** A row is known by its first cell. */
export function makeTable(headings: string[], rows: unknown[][]): HTMLElement {
  const cell = (value: unknown) => make("td", value instanceof Node ? value : String(value ?? "–"));
  const line = (cells: HTMLElement[]) => keyed(cells[0].textContent!, make("tr", ...cells));
  const head = make("tr", ...headings.map((heading) => make("th", heading)));
  const table = make("table", head);
  for (const row of rows) table.append(line(row.map(cell)));
  return table;
}

export function fillTable(selector: string, headings: string[], rows: unknown[][]): void {
  fill(selector, makeTable(headings, rows));
}

/** Leaves the choice as it is, if it is still there. */
export function fillSelect(select: HTMLSelectElement, names: string[]): void {
  if ([...select.options].map((option) => option.value).join() === names.join()) return;
  const chosen = select.value;
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
}
