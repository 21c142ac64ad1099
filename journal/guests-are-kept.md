# Guests are kept by default

## The problem

A guest's credential is the only way back to its character. The TypeScript client kept it in `sessionStorage`, so that the examples' two tabs were two players, and the C# client kept it nowhere.
A studio that changed no option therefore shipped a game in which every guest lost its character on closing the tab or the game.

## The browser

The default is now `localStorage`, and the examples ask for `sessionStorage` themselves. Two tabs are two sessions of one caller, which servers already allowed, up to four on a gateway.

A tab that is open during the upgrade has its guest in `sessionStorage`.

| Option | Against |
|---|---|
| Ignore it | The reload that brings the new client loses the character |
| Move it to `localStorage` | Of two tabs with two guests, one becomes the other's player at its reload |
| Put it first in `localStorage` | A forgotten tab displaces the character that the browser has had since |
| **The tab goes on as its guest, who is also added to the end of `localStorage`** | Of several tabs' guests, only the first to reload is the browser's. The others last as long as their tabs, as before |

Two tabs that open together for the first time both find no guest, and so do the two effects that React's strict mode runs. The later guest would displace the one that the player may be using. So a new guest looks at the storage once more
before it is stored, and gives way to a credential that has appeared. That leaves an unused guest. It also left a window as long as the browser takes to show one tab's write to another, and four tabs of Chromium hit that within ten tries.
So tabs now take a Web Lock in turn, from asking for a guest until it is stored. The write then has a whole sign-in to arrive. A page on plain HTTP has no locks, and keeps the window. [sockets-3](bugs/sockets-3-queued-guest-blocks-other-connects.md) has since shortened the hold.

A storage that is full makes `connect` reject. Playing on would lose the character later, in silence.

## C#

Under Unity the default is `PlayerPrefs`, with the key that the sample used, so games that copied the sample keep their guests. A path from `Environment.GetFolderPath` would need no reference to the engine, but WebGL has no lasting files.
That branch is only compiled here, against three declarations. Elsewhere the default is a file for each user and program, in a folder that only the user can read. One file for all programs would offer one game's credentials to another's servers.

Clients that start together for the first time each made a guest, three of three in the test, and all but the last lost their characters at the next start. A new guest now gives way as in the browser, before the application has heard of it.
The file is read and written under a lock file. Mono's `FileShare.None` holds only within a process, so on Unix the client also calls `flock`.

## Rust, and Node

They keep nothing by default. Their users write bots, tools and tests, in which one process makes many guests and expects each to be new, and a library that wrote secrets to disk unasked would surprise them.
