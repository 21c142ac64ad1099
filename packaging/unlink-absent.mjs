// A release has only some of the repository's files. In a folder's documents, this turns each link to a file that the
// folder lacks into text that says where in the source that file is.
// Usage: node unlink-absent.mjs FOLDER

import fs from "node:fs";
import path from "node:path";

const root = process.argv[2];
const RELATIVE_LINK = /\[((?:[^[\]]|\[[^[\]]*\])*)\]\(([^):#\s]+)(?:#[^)]*)?\)/g;

function unlink(name) {
  const file = path.join(root, name);
  if (fs.statSync(file).isDirectory()) return fs.readdirSync(file).forEach((it) => unlink(path.join(name, it)));
  if (!name.endsWith(".md")) return;
  const text = fs.readFileSync(file, "utf8").replace(RELATIVE_LINK, (link, words, to) => {
    const target = path.join(path.dirname(name), to);
    if (fs.existsSync(path.join(root, target))) return link;
    return words.replace(/`/g, "") === target ? `${words} (in the source)` : `${words} (\`${target}\` in the source)`;
  });
  fs.writeFileSync(file, text);
}

unlink(".");
