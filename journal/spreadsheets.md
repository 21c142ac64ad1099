# Files as designers save them

Designers keep catalogues in spreadsheets, and `load` and `share` took only clean JSON. A byte-order mark or a `2.0` refused a file, and one fault was reported in each run.

- **The schema finds the headings.** Sniffing a delimiter by counting characters fails on decimal commas and titles. The table's columns are known, so the delimiter and the row that name most of them win.
  A title that would load as a row is refused, since sorting a sheet can move its headings down.
- **A cell becomes JSON by its column's type,** and then takes JSON's path. Inferring types from cells would turn the name `007` into 7.
- **`1.000` is one or a thousand.** The delimiter alone cannot say, because Google Sheets writes decimal commas between commas. Each number is read both ways. If both are valid and differ, only evidence or `--decimal` decides
  an integer. A float goes by the delimiter, or every clean file with `1.125` would be refused. A file with commas between cells, points between thousands and no fraction anywhere would be misread in a float's column.
- **Code pages are not detected.** Any bytes are valid in all of them, so a guess would corrupt names in silence. The error names `--encoding`.
- **The `csv` crate** takes a quote that is never closed, and swallows the rest of the file. Its line numbers are off after a carriage return or an empty line. So the input gets plain line feeds and a known last line.
- **A float is an integer** only below 2^53, where it cannot have been rounded from another.
