#!/usr/bin/env python3
"""Reports each crate's cycles of modules, and its types with the most methods.

Cycles are found among the modules that share a parent, and each stands for all the files below it.
The script reads the text as rustfmt lays it out. A module depends on those that its paths name, so
a call of a method that another file adds to a type is not seen. Tests are left out.
"""

import argparse
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CYCLE_MAX = 5
METHODS_MAX = 100
# The simulator is one world, to which each kind of fault adds a file of methods.
EXEMPT = {"sim"}

Name = tuple[str, ...]
USE = re.compile(r"^ *(?:pub(?:\(\w+\))? )?use ([\w\s:,*{}]+);", re.MULTILINE)
INHERENT_IMPL = re.compile(
    r"^impl(?:<[^\n]*?>)? (\w+)(?:<[^\n ]*(?:, [^\n ]*)*>)? \{\n(.*?)^\}", re.MULTILINE | re.DOTALL
)
METHOD = re.compile(r"^    (?:pub(?:\(\w+\))? )?(?:const |async |unsafe )*fn ", re.MULTILINE)


def read_modules(source: Path) -> dict[Name, str]:
    """Returns the code of each module, without comments and tests."""
    modules: dict[Name, str] = defaultdict(str)
    for file in sorted(source.rglob("*.rs")):
        parts = file.relative_to(source).with_suffix("").parts
        name = parts[:-1] if parts[-1] in ("mod", "lib", "main") else parts
        if not any(part.endswith("tests") or part == "testing" for part in name):
            code = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", file.read_text(encoding="utf-8"))[0]
            modules[name] += re.sub(r"//.*", "", code)
    return dict(modules)


def imports(code: str) -> Iterator[Name]:
    """Yields the full path of everything that the code's `use` declarations name."""
    for tree in USE.findall(code):
        prefixes: list[Name] = [()]
        path: Name = ()
        for token in re.findall(r"\w+|[{},]", re.sub(r" as \w+", "", tree) + ","):
            if token == "{":
                prefixes.append(path)
            elif token in "},":
                if path != prefixes[-1]:
                    yield path
                if token == "}":
                    prefixes.pop()
                path = prefixes[-1]
            else:
                path += (token,)


def resolve(path: Name, within: Name, imported: dict[Name, list[Name]]) -> Name:
    """Returns the module that defines what a path names, or `within` if another crate does."""
    module = within
    for index, part in enumerate(path):
        if part in ("crate", "super", "self"):
            module = {"crate": (), "super": module[:-1], "self": module}[part]
        elif (*module, part) in imported:
            module = (*module, part)
        else:
            sources = [source for source in imported[module] if source[-1] == part]
            return resolve(sources[0], module, imported) if sources and index > 0 else module
    return module


def sibling_graph(modules: dict[Name, str]) -> dict[Name, set[Name]]:
    """Returns, for each module, the modules with the same parent that it depends on."""
    imported = {name: list(imports(code)) for name, code in modules.items()}
    graph: dict[Name, set[Name]] = {name: set() for name in modules}
    for name, code in modules.items():
        inline = [tuple(path.split("::")) for path in re.findall(r"\w+(?:::\w+)+", USE.sub("", code))]
        for path in imported[name] + inline:
            target = resolve(path, name, imported)
            forks = [depth for depth, pair in enumerate(zip(name, target), 1) if pair[0] != pair[1]]
            if forks:
                graph[name[: forks[0]]].add(target[: forks[0]])
    return graph


def cycles(graph: dict[Name, set[Name]]) -> list[frozenset[Name]]:
    """Returns the groups of modules that all depend on each other, the largest first."""
    reach = {name: set(targets) for name, targets in graph.items()}
    for middle in graph:
        for targets in reach.values():
            if middle in targets:
                targets |= reach[middle]
    groups = {frozenset(other for other in reach[name] if name in reach[other]) for name in graph}
    return sorted(filter(None, groups), key=lambda group: (-len(group), min(group)))


def method_counts(modules: dict[Name, str]) -> Counter[tuple[Name, str]]:
    """Counts the functions in the inherent `impl` blocks of each type, by its module and its name."""
    imported = {name: list(imports(code)) for name, code in modules.items()}
    counts: Counter[tuple[Name, str]] = Counter()
    for module, code in modules.items():
        for name, body in INHERENT_IMPL.findall(code):
            counts[resolve(("self", name), module, imported), name] += len(METHOD.findall(body))
    return counts


def report(crate: Path) -> bool:
    """Prints one crate's figures, and returns whether they are within the limits."""
    modules = read_modules(crate / "src")
    groups, counts = cycles(sibling_graph(modules)), method_counts(modules)
    largest = ", ".join(f"{name} {count}" for (_, name), count in counts.most_common(3))
    print(f"{crate.name}: {len(modules)} modules. Most methods: {largest}")
    for group in groups:
        print(f"  a cycle of {len(group)}:", *sorted("::".join(name) for name in group))
    return all(len(group) <= CYCLE_MAX for group in groups) and max(counts.values(), default=0) <= METHODS_MAX


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("crates", nargs="*", type=Path, help="the crates' folders. The default is all of them")
    limits = f"a cycle has more than {CYCLE_MAX} modules, or a type more than {METHODS_MAX} methods"
    parser.add_argument("--check", action="store_true", help=f"fail if {limits}")
    arguments = parser.parse_args()
    own = [file.parent for file in ROOT.glob("*/*/Cargo.toml") if file.parts[-3] != "vendor"]
    crates = arguments.crates or sorted(own)
    for crate in crates:
        if not (crate / "src").is_dir():
            parser.error(f"{crate} has no src folder")
    verdicts = [report(crate) or crate.name in EXEMPT for crate in crates]
    if arguments.check and not all(verdicts):
        sys.exit(f"Too large: {limits}.")


if __name__ == "__main__":
    main()
