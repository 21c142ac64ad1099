// Generates a program for each seed of a range such as 0..150, runs it, and prints them all with their results as JSON.

function generate(seed) {
  let [state, count] = [seed * 2654435761 + 1, 0];
  const below = (limit) => ((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) >>> 12) % limit;
  const pick = (choices) => choices[below(choices.length)];

  function block(depth, variables, labels) {
    const own = `v${count++}`;
    const inner = [...variables, own];
    const statements = Array.from({ length: 1 + below(3) }, () => statement(depth, inner, labels));
    return `{ let ${own} = ++tick; kept.push(() => [${inner}]); ${statements.join("\n")} }`;
  }

  function statement(depth, variables, labels) {
    const [name, label, variable] = [`v${count++}`, `l${count++}`, pick(variables)];
    const sometimes = `if (++tick % ${2 + below(2)})`;
    const plain = () => block(depth - 1, variables, labels);
    const body = () => block(depth - 1, [...variables, name], [...labels, label]);
    const long = `"x".repeat(${pick([1, 512, 513, 9000])})`;
    const time = `2027-01-1${below(10)}${pick([" ", "T"])}12:30${pick(["", ":15", ":15.250"])}`;
    const simple = [
      () => `${variable} += 1;`,
      () => `kept.push(() => ${variable}++);`,
      () => `${sometimes} throw tick;`,
      () => (labels.length ? `${sometimes} ${pick(["continue", "continue", "break"])} ${pick(labels)};` : ""),
      () => `seen.push(${variable} + ${long} ${pick(["==", "!=", "<="])} [${variable}, ${long}].join(""));`,
      () => `seen.push(Date.parse("${time}${pick(["", "-08:00", "-0330", "+05:45"])}"));`,
    ];
    const nested = [
      () => `${label}: for (let ${name} = 0; ${name} < 3; ${name}++) ${body()}`,
      () => `${label}: for (let ${name} = 0; ${name}++ < 2; ) ${body()}`,
      () => `${label}: for (let ${name} of [1, 2]) ${body()}`,
      () => `try ${plain()} catch (${name}) ${block(depth - 1, [...variables, name], labels)}`,
      () => `try ${plain()} finally ${plain()}`,
      () => `switch (tick % 3) { case 0: ${plain()} case 1: ${plain()} }`,
    ];
    return pick(depth && below(3) ? nested : simple)();
  }

  return `let tick = 0; const kept = [], seen = [];
    for (const turn of [1, 2]) try ${block(3, [], [])} catch (error) { seen.push(error); }
    return JSON.stringify([seen, kept.slice(0, 300).map((get) => get())]);`;
}

const [first, end] = process.argv[2].split("..").map(Number);
const seeds = Array.from({ length: end - first }, (_, index) => first + index);
const programs = seeds.map((seed) => [seed, generate(seed)]);
console.log(JSON.stringify(programs.map(([seed, body]) => [seed, body, new Function(`"use strict"; ${body}`)()])));
