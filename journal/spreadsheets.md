# Files as designers save them

Designers keep catalogues in spreadsheets, and `load` and `share` took only clean JSON. A byte-order mark or a `2.0` refused a file, and one fault was reported in each run.

- **The schema finds the headings.** Sniffing a delimiter by counting characters fails on decimal commas and titles. The table's columns are known, so the delimiter and the row that name most of them win.
  A title that would load as a row is refused, since sorting a sheet can move its headings down.
- **A cell becomes JSON by its column's type,** and then takes JSON's path. Inferring types from cells would turn the name `007` into 7.
- **`1.000` is one or a thousand.** The delimiter alone cannot say, because Google Sheets writes decimal commas between commas. Each number is read both ways. If both are valid and differ, only evidence or `--decimal` decides.
  The first MiB is searched for evidence beforehand, so a clean file that begins with `1.125` is seldom refused.
- **Code pages are not detected.** Any bytes are valid in all of them, so a guess would corrupt names in silence. The error names `--encoding`.
- **The `csv` crate** takes a quote that is never closed, and swallows the rest of the file. Its line numbers are off after a carriage return or an empty line. So the input gets plain line feeds and a known last line.
- **A float is an integer** only below 2^53, where it cannot have been rounded from another.

## Review

A float's mark first went by the delimiter, so `1.250` between commas was always a fraction. That guess is gone. A row above the headings was skipped as a title if it had a fault, and is now refused if most of its numbers are numbers.
Files in UTF-8 with a byte-order mark, UTF-16 and Windows-1252 loaded into a running world. A debug build took 0.6 s of processor time for 50,000 rows and 2.0 s for 200,000.
