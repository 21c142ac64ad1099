use super::*;
use zonedb_script::Sources;

const GAME: &str = r#"import { t, table } from "zonedb";
export const mob = table({
  id: t.key(), at: t.position(), name: t.string(), hitPoints: t.u32().default(9), boss: t.bool().default(false),
});"#;
const CLEAN: &str = "id,at.x,at.y,name,hitPoints,boss\n1,1.5,2,\"Zoë; \"\"the\"\",\nred\",2000,true\n2,3,0.125,007,,\n3,1,1,,,\n";

/// Each row or fault, after its line.
fn read(dialect: &Dialect, file: impl AsRef<[u8]>) -> Vec<(u64, String)> {
    let schema = zonedb_script::compile(&Sources::single(GAME), None).unwrap().schema;
    let table = dialect.table_of("Bestiary - Mob.CSV".as_ref(), &schema).unwrap().unwrap();
    match dialect.rows(dialect.decode(file.as_ref()), &schema, table) {
        Ok(rows) => {
            rows.map(|(line, row)| (line, row.map_or_else(|why| why, |row| format!("{row:?}")))).collect()
        }
        Err(error) => vec![(0, error.to_string())],
    }
}

#[test]
fn a_sheet_gives_the_rows_of_its_json_however_it_was_saved() {
    let schema = zonedb_script::compile(&Sources::single(GAME), None).unwrap().schema;
    let expected = [
        r#"{"id":1.0,"at":{"x":1.5,"y":2},"name":"Zoë; \"the\",\nred","hitPoints":2000.0,"boss":true}"#,
        r#"{"id":2,"at":{"x":3,"y":0.125},"name":"007"}"#,
        r#"{"id":3,"at":{"x":1,"y":1},"name":""}"#,
    ]
    .map(|row| format!("{:?}", json::new_row(&schema, "mob", serde_json::from_str(row).unwrap()).unwrap()));
    let german = "sep=;\r\nMonster, Stand Mai;;;\r\n;;;\r\n ID ;At.X;at.y;Name;Hit Points;boss;# Notiz;\r\n\
        1;1,5;2;\"Zoë; \"\"the\"\",\r\nred\";2.000,00;WAHR;zu stark;\r\n;;;;;;;\r\n\r\n2,0;3;0,125;007;;;;\r\n3;1;1;;;;;";
    let wide = |text: String| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let ansi = Some(encoding_rs::WINDOWS_1252);
    for (encoding, file) in [
        (None, CLEAN.into()),
        (None, CLEAN.replace('\n', "\r").into()),
        (None, CLEAN.replace("1.5", "\"1,5\"").replace("0.125", "\"0,125\"").into()),
        (None, format!("\u{feff}{german}").into()),
        (ansi, format!("\u{feff}{german}").into()),
        (None, wide(format!("\u{feff}{}", german.replace(';', "\t").replace("ë\t", "ë;")))),
        (ansi, encoding_rs::WINDOWS_1252.encode(german).0.into_owned()),
    ] {
        let rows = read(&Dialect { encoding, ..Dialect::default() }, &file);
        assert_eq!(Vec::from_iter(rows.into_iter().map(|(_, row)| row)), expected, "{}", file.escape_ascii());
    }
}

#[test]
fn each_fault_has_its_line_its_column_and_its_value() {
    let file = b"Mobs\r\n\r\nid;at.x;at.y;name;hitPoints;boss\r\n1;1;1;\"a\r\nb\";-1;maybe;\r\n\r\n2;1;1.000;c;;;\r\n\
        1,23457E+14;1;1;d;;;\r\n4;1.5;1;e;;;\r\n5;1;1;Zo\xeb;;;\r\n6;1;1;f;1;no;7\r\n7;1;1;g;2,5;;\r\n8;1;1;\"h\r\n9;1;1;i";
    let faults = [
        (
            4,
            "`hitPoints` is not valid: -1 is not an integer from 0 to 4294967295; `boss` is not valid: \"maybe\"",
        ),
        (7, "`at.y` is not valid: 1.000 may have a fraction or thousands"),
        (8, "`id` is not valid: 1,23457E+14 may have been rounded"),
        (9, "`at.x` is not valid: 1.5 has another decimal mark"),
        (10, "it is not UTF-8"),
        (11, "cell 7 has `7`, but no heading"),
        (12, "`hitPoints` is not valid: 2.5 is not an integer"),
        (13, "a quote is never closed"),
    ];
    let found = read(&Dialect::default(), file);
    assert_eq!(found.len(), faults.len(), "{found:?}");
    for (found, (line, start)) in found.iter().zip(faults) {
        assert!(found.0 == line && found.1.starts_with(start), "{found:?}");
    }
}

#[test]
fn thousands_are_read_once_the_mark_is_named() {
    let row = |decimal, points| {
        read(&Dialect { decimal, ..Dialect::default() }, format!("at.x;at.y;name;hitPoints\n1;1;a;{points}"))
    };
    assert_eq!(row(Some(Mark::Comma), "1.000"), row(None, "1000"));
    assert_eq!(row(Some(Mark::Point), "1.000"), row(None, "1"));
    assert_eq!(row(None, "1\u{a0}000"), row(None, "1000"));
}

#[test]
fn only_another_number_of_the_file_decides_one_that_could_be_thousands() {
    for (delimiter, mark) in [(",", "."), ("\t", "."), ("\t", ","), (";", ","), (";", ".")] {
        let rows = |rows: &str| {
            let file = format!("at.x|at.y|name\n{}", rows.replace('.', mark));
            read(&Dialect::default(), file.replace('|', delimiter))
        };
        let (line, fault) = &rows("1.250|2|a")[0];
        assert!(
            *line == 2 && fault.starts_with(&format!("`at.x` is not valid: 1{mark}250 may have")),
            "{fault}"
        );
        assert_eq!(rows("1.250|2|a\n1.750|2.5|b"), rows("1.25|2|a\n1.75|2.5|b"));
    }
}

#[test]
fn a_title_may_have_several_cells() {
    let rows = |title| read(&Dialect::default(), format!("{title}\nat.x,at.y,name\n2,2,b"));
    for title in ["Version,3", "Mobs,by Ann,May", "#1,2027,draft"] {
        assert_eq!(rows(title), rows("Mobs"));
    }
}

#[test]
fn headings_that_would_lose_cells_are_refused() {
    for (file, fault) in [
        ("1,1,1,a\n", "no row at its top has the headings"),
        ("at.x,at.y,nmae\n", "no column `nmae`"),
        ("at.x,at.y\n", "`name` is missing"),
        ("at,at.y,name\n", "`at.y` is given twice"),
        ("1.125,1,a\nat.x,at.y,name\n2,2,b\n", "line 1 is a row"),
        ("Mobs\n1,1,a,lots\nat.x,at.y,name,hitPoints\n2,2,b\n", "line 2 is a row"),
        ("1,1,a\nat.x,at.y,name\n2,2,b\n", "line 1 is a row"),
    ] {
        let found = read(&Dialect::default(), file);
        assert!(found[0].1.contains(fault), "{found:?}");
    }
}

/// Bugs backups-3, backups-9 and leads-11.
#[test]
fn a_line_that_could_be_read_in_two_ways_is_refused() {
    for (rows, line, fault) in [
        ("1,1,1,a,\n\n2,1,1,\"b,\n3,1,1,\"c\",", 4, "the quote that closes it on line 5"),
        ("1,1,1,\"Hello\" he said,", 2, "the quote that closes it on line 2"),
        ("1,1,1,\"Tis,\n2,1,1,b,\n3,1,1,12\",", 2, "two quotes join it"),
        ("1,1,1,a,\n2,1,1,40", 3, "it has 4 cells, but there are 5 headings"),
        ("1,1,1,a,\n2,1,1,,40,", 3, "it has 6 cells, but line 2 has 5"),
        ("1,1,5,2,40,", 2, "it has 6 cells, but the headings have 5"),
        ("4503599627370490,1,1,a,", 2, "which keeps 15 digits"),
    ] {
        let found = read(&Dialect::default(), format!("id,at.x,at.y,name,hitPoints\n{rows}"));
        assert!(found.iter().any(|it| it.0 == line && it.1.contains(fault)), "{found:?}");
    }
    let found = read(&Dialect::default(), "id,name,# Notes,at.x,at.y\n1,\",a,1,1\n2,\",\"big, red\",2,2");
    assert!(found[0].1.contains("two quotes join it"), "{found:?}");
    let found = read(&Dialect::default(), "at;name\n{\"x\":1,\"x\":2,\"y\":1};a");
    assert!(found[0].1.contains("`x` is named twice"), "{found:?}");
}

#[test]
fn a_long_key_that_ends_in_zero_is_read_once_it_is_known_to_be_exact() {
    for (exact_digits, other) in [(true, 1), (false, 4503599627370496u64)] {
        let file = format!("id,at.x,at.y,name\n4503599627386880,1,1,a\n{other},1,1,b");
        let found = read(&Dialect { exact_digits, ..Dialect::default() }, file);
        assert!(found[0].1.contains("Key(4503599627386880)"), "{found:?}");
    }
}

#[test]
fn a_space_after_each_delimiter_is_no_part_of_a_string() {
    let rows = |file| read(&Dialect::default(), file);
    assert_eq!(rows("at.x, at.y, name\n1, 1, a"), rows("at.x,at.y,name\n1,1,a"));
    assert_ne!(rows("at.x,at.y,name\n1,1, a"), rows("at.x,at.y,name\n1,1,a"));
    assert!(rows("at.x, at.y, name\n1, 1, \"a\"")[0].1.contains("a space before its quote"));
}

/// Bug backups-4.
#[test]
fn a_line_with_only_a_note_is_no_row() {
    let rows = |note| read(&Dialect::default(), format!("at.x,at.y,name,# Notes\n,,,{note}\n1,1,a,"));
    assert_eq!((rows("ask Ann"), rows("").len()), (rows(""), 1));
}

/// Bug leads-10, for the sheets.
#[test]
fn a_named_encoding_garbles_no_file_that_is_in_another() {
    for (encoding, name, fault) in [
        (encoding_rs::WINDOWS_1252, "Köln".as_bytes(), "reads as UTF-8 too"),
        (encoding_rs::SHIFT_JIS, b"K\xff", "not valid Shift_JIS"),
    ] {
        let found = read(
            &Dialect { encoding: Some(encoding), ..Dialect::default() },
            [b"at.x,at.y,name\n1,1,", name].concat(),
        );
        assert!(found[0].1.contains(fault), "{found:?}");
    }
}

/// Every file that one slip makes of this one: a sign is added or typed over another, or a run of signs is left out.
fn slips(file: &str) -> impl Iterator<Item = String> {
    const SIGNS: &str = "\",;\t\n\r #{}[]:\\'";
    (0..file.len()).flat_map(move |at| {
        let (before, after) = file.split_at(at);
        let signs = after.chars().take_while(|sign| SIGNS.contains(*sign)).count();
        let left_out = (1..=signs.max(1)).map(move |count| format!("{before}{}", &after[count..]));
        let typed = SIGNS
            .chars()
            .flat_map(move |sign| [0, 1].map(|count| format!("{before}{sign}{}", &after[count..])));
        left_out.chain(typed)
    })
}

/// Bugs backups-3 and backups-9. Each row has two values, since a file that has lost a row's only one is well-formed.
#[test]
fn no_file_with_one_slip_is_read_as_fewer_rows() {
    let game = r#"import { shared, t } from "zonedb";
        export const ware = shared({ id: t.key(), name: t.string(), price: t.u32().default(1) });"#;
    let schema = &zonedb_script::compile(&Sources::single(game), None).unwrap().schema;
    let sheet = |file: &str| {
        let mut rows = Dialect::default().rows(file.as_bytes(), schema, &schema.tables[0]).ok()?;
        rows.try_fold(0, |count, (_, row)| row.ok().map(|_| count + 1))
    };
    let lines = |file: &str| {
        crate::operate::load::json_lines(
            file.as_bytes(),
            (schema, &Default::default()),
            &[],
            zonedb_model::family::Destination::UNKNOWN,
            &mut Default::default(),
        )
        .try_fold(0, |count, (_, row)| row.ok().map(|_| count + 1))
    };
    let shared = |file: &str| json::shared_contents(schema, file).ok().map(|contents| contents.rows.len());
    let rows = [1, 2, 3, 4].map(|id| format!(r#"{{"id":{id},"name":"a"}}"#));
    let check = |read: &dyn Fn(&str) -> Option<usize>, file: &str| {
        assert_eq!(read(file), Some(4), "{file:?}");
        let lossy =
            Vec::from_iter(slips(file).filter(|slipped| read(slipped).is_some_and(|count| count < 4)));
        assert!(lossy.is_empty(), "{lossy:#?}");
    };
    check(&sheet, "id,name,price\n1,\"bread\",2\n2,\"milk,\nfresh\",\n3,egg,1\n4,\"a \"\"big\"\" one\",40\n");
    check(&sheet, "id\tprice\tname\r\n1\t2\tbread\r\n2\t\tTis\r\n3\t1\tegg\r\n4\t4\tblade, 12\"\r\n");
    check(
        &sheet,
        "Wares;;;\nid;name;price;# Notes\n1;bread;;\n;;;new\n2;milk;3;\n3;;2;cheap\n4;egg;1;12\"\n",
    );
    check(&sheet, "# Notes,id,name\nnew,1,c\n,2,d\nold,3,a\n,4,b\n");
    check(&lines, &rows.each_ref().map(|row| format!(r#"{{"table":"ware","row":{row}}}"#)).join("\n"));
    let file = format!(r#"{{"ware":[{}]}}"#, rows.join(","));
    check(&shared, &file);
    assert_eq!(shared(&file.replacen("},{", ",", 1)), None);
    assert_eq!(lines(r#"{"table":"ware","row":{"id":1,"name":"a","id":2}}"#), None);
}

#[test]
fn thousands_in_an_integer_are_read_where_the_file_leaves_no_doubt() {
    let row = |delimiter, x: &str, points: &str| {
        let file = format!("at.x|at.y|name|hitPoints\n{x}|1|a|\"{points}\"").replace('|', delimiter);
        read(&Dialect::default(), file).remove(0).1
    };
    for (delimiter, x, points, plain) in
        [(",", "1", "2,500", "2500"), ("\t", "1.5", "2,000", "2000"), (";", "1,5", "2.500", "2500")]
    {
        assert_eq!(row(delimiter, x, points), row(delimiter, x, plain));
    }
    for (delimiter, points) in [(",", "2,000"), (",", "2.500"), (";", "2,500"), (";", "2.500")] {
        assert!(row(delimiter, "1", points).contains("may have a fraction or thousands"), "{points}");
    }
    assert!(row(";", "1,5", "2,500").contains("2.5 is not an integer"));
}

#[test]
fn an_enums_name_may_have_another_letter_case_unless_two_would_fit() {
    let game = r#"import { shared, t } from "zonedb";
        export const ware = shared({ id: t.key(), rarity: t.enum("common", "veryRare", "ore", "Ore") });"#;
    let schema = &zonedb_script::compile(&Sources::single(game), None).unwrap().schema;
    let row = |name: &str| {
        let file = format!("id,rarity\n1,{name}");
        let mut rows = Dialect::default().rows(file.as_bytes(), schema, &schema.tables[0]).unwrap();
        rows.next().unwrap().1.map(|row| format!("{row:?}"))
    };
    assert_eq!(
        [row("COMMON").unwrap(), row("Very rare").unwrap()],
        [row("common").unwrap(), row("veryRare").unwrap()]
    );
    assert_ne!(row("Ore").unwrap(), row("ore").unwrap());
    assert!(row("ORE").unwrap_err().contains("ORE"));
}

#[test]
fn the_csv_of_sql_gives_the_rows_that_it_was_printed_from() {
    const WARES: &str = r#"import { shared, t } from "zonedb";
    export const ware = shared({
      id: t.key(), note: t.string().optional(), motto: t.string().optional().default("none"), icon: t.bytes(),
      tags: t.list(t.string()), price: t.i32().optional().default(1), name: t.string(),
    });"#;
    let schema = zonedb_script::compile(&Sources::single(WARES), None).unwrap().schema;
    let texts = [
        "+5",
        "'=x",
        "'Tis",
        "a;=6*7;",
        "one\r\ntwo\t",
        "",
        "0040",
        r"\{null}",
        "a\n1,a,a,a,a,2,a\nb",
        " \u{1b}",
    ];
    let rows = (1..).zip(texts).map(|(id, text): (i32, _)| {
        let (motto, icon) = if id % 2 == 0 { (Some(text), "++8=") } else { (None, "") };
        let row = serde_json::json!({
            "id": id, "note": text, "motto": motto, "icon": icon, "tags": [text, "=1"], "price": motto.map(|_| -id), "name": text,
        });
        json::new_row(&schema, "ware", row.as_object().unwrap().clone()).unwrap()
    });
    let (rows, table) = (Vec::from_iter(rows), &schema.tables[0]);
    let csv = crate::sql::csv_of(&schema, table, &rows);
    let read = Dialect::default().rows(csv.as_bytes(), &schema, table).unwrap();
    assert_eq!(Vec::from_iter(read.map(|(_, row)| row.unwrap())), rows, "{csv}");
}
