//! The files that people write.

use crate::Target;
use crate::seeds::{FIELDS, SCHEMA, texts};
use base64::prelude::*;
use jsonwebtoken::{Algorithm, Validation};
use zonedb::operate::load::json_lines;
use zonedb::operate::spreadsheet::Dialect;
use zonedb_model::schema::Game;
use zonedb_protocol::json::shared_contents;
use zonedb_script::Sources;
use zonedb_server::gateway::provided_keys;
use zonedb_server::secrets::{Secrets, parse_toml};

pub const TARGETS: &[Target] = &[
    Target { name: "config", parse: config, seeds: configs },
    Target { name: "csv", parse: csv, seeds: sheets },
    Target { name: "json-rows", parse: json_rows, seeds: json_files },
    Target { name: "key-set", parse: key_set, seeds: key_sets },
    Target { name: "game-source", parse: game_source, seeds: game_sources },
    Target { name: "game-bundle", parse: game_bundle, seeds: game_bundles },
];

/// A provider's document of keys. A key's own bytes are read only when it checks a signature.
fn key_set(input: &[u8]) -> bool {
    let Ok(document) = serde_json::from_slice(input) else { return false };
    let keys = provided_keys::read(&document, Some(provided_keys::TENANT)).unwrap_or_default();
    for provided in &keys {
        for algorithm in [Algorithm::RS256, Algorithm::ES256, Algorithm::ES384, Algorithm::EdDSA] {
            let header = BASE64_URL_SAFE_NO_PAD.encode(format!(r#"{{"alg":"{algorithm:?}"}}"#));
            let token = format!("{header}.e30.{}", BASE64_URL_SAFE_NO_PAD.encode([1; 64]));
            let _ =
                jsonwebtoken::decode::<serde_json::Value>(&token, &provided.key, &Validation::new(algorithm));
        }
    }
    !keys.is_empty()
}

fn key_sets() -> Vec<Vec<u8>> {
    texts([
        r#"{"keys":[{"kty":"RSA","kid":"a","n":"AMmv+/8=","e":"AQAB","issuer":"b"},{"kty":"RSA","use":"enc"}]}"#,
        r#"{"keys":[{"kty":"EC","crv":"P-256","x":"AQI","y":"AwQ"},{"kty":"OKP","crv":"Ed25519","x":"AQI"}]}"#,
        &serde_json::json!({ "a": include_str!("certificate.pem") }).to_string(),
    ])
}

fn compile(source: &[u8]) -> Result<Game, String> {
    zonedb_script::compile(&Sources::single(&String::from_utf8_lossy(source)), None)
}

fn game_source(input: &[u8]) -> bool {
    compile(input).is_ok()
}

fn game_sources() -> Vec<Vec<u8>> {
    texts([
        include_str!("game.ts"),
        "import { call, t, table } from 'zonedb';\nexport const hero = table({ id: t.key() });\n\
         class Die<T> { sides = 6 as number; roll(by?: T): string { return `${by ?? /[a-f]+/u}`; } }\n\
         export const roll = call(hero, {}, () => { for (const [a, ...b] of [[1]]) new Die().roll({ a, b }); });",
    ])
}

/// A compiled game, as the directory stores it.
fn game_bundle(input: &[u8]) -> bool {
    zonedb_script::load(&Game { schema: SCHEMA.clone(), program: input.to_vec().into() }).is_ok()
}

fn game_bundles() -> Vec<Vec<u8>> {
    vec![compile(include_bytes!("game.ts")).unwrap().program.into()]
}

/// A config file, or a file of secrets.
fn config(input: &[u8]) -> bool {
    let (path, text) = ("file".as_ref(), String::from_utf8_lossy(input));
    let is_config = parse_toml(path, &text).is_ok_and(|table| {
        let command = <zonedb::Cli as clap::CommandFactory>::command();
        zonedb::config::with_defaults(command, &table, Some(&["gateway".into()]))
            .is_ok_and(|command| command.try_get_matches_from(["zonedb", "gateway"]).is_ok())
    });
    is_config | parse_toml::<Secrets>(path, &text).is_ok()
}

fn configs() -> Vec<Vec<u8>> {
    texts([
        "join = ['a:1', 'b:1']\nlog-json = true\n[gateway]\nguests = 'off'\nlongest-tick = 50\nlisten = '127.0.0.1:1'",
        "secret = ['new', 'old']\njwt-secret = \"é\"",
    ])
}

fn csv(input: &[u8]) -> bool {
    let dialect = Dialect::default();
    let sheets =
        SCHEMA.tables.iter().filter_map(|table| dialect.rows(dialect.decode(input), &SCHEMA, table).ok());
    sheets.flatten().filter(|(_, row)| row.is_ok()).count() > 0
}

fn sheets() -> Vec<Vec<u8>> {
    let plain =
        "\u{feff}id,at.x,at.y,text,count,flag,grade\n1,1.5,2,\"Zoë \"\"the\"\"\nred\",2000,true,fine\n";
    let mut sheets = texts([
        plain,
        "sep=;\r\nTitel;;\r\n ID ;Ratio;Flag;# Notiz\r\n1;2.000,50;WAHR;x\r\n;;;\r\n2;1,5E+3;nein\r\n",
        "id\tat.owner\tgear.item\tfriends\tblob\torders\n3\t1\t7\t[1,2]\tAQI=\t\"[\"\"rest\"\"]\"\n",
    ]);
    sheets.push(plain.encode_utf16().flat_map(u16::to_le_bytes).collect());
    sheets
}

/// The file of a `zonedb load` or of a `zonedb share`.
fn json_rows(input: &[u8]) -> bool {
    let params = [("end".into(), SCHEMA.tables[0].columns.clone())].into();
    let handlers = zonedb_script::Handlers { params, ..Default::default() };
    let loaded = json_lines(
        Dialect::default().decode(input),
        (&SCHEMA, &handlers),
        &[],
        zonedb_model::family::Destination::UNKNOWN,
        &mut Default::default(),
    )
    .filter(|(_, row)| row.is_ok())
    .count();
    shared_contents(&SCHEMA, &String::from_utf8_lossy(input)).is_ok() | (loaded > 0)
}

fn json_files() -> Vec<Vec<u8>> {
    texts([
        &format!(
            r#"{{"table":"hero","row":{{"id":1,"at":{{"x":1.5,"y":2}},{FIELDS}}},"cluster":5,"ancestors":[4]}}"#
        ),
        r#"{"table":"gem","row":{"at":{"table":"hero","key":1}}}"#,
        r#"{"table":"bat","row":{"id":2,"at":{"table":"cave","in":7,"x":1.5,"y":2}}}"#,
        &format!(r#"{{"kind":[{{"id":1,{FIELDS}}},{{"id":2.0}}]}}"#),
    ])
}
