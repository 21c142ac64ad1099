//! A game's tables in SQLite: their names and types there, their rows, and what a statement may do with them.

use crate::backup::export::chosen_tables;
use crate::operate::spreadsheet::text::Blanks;
use anyhow::{Context, Result, anyhow, bail, ensure};
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::types::Value as Sql;
use rusqlite::{Connection, ErrorCode, Statement};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::path::Path;
use zonedb_model::schema::{Field, Schema, Table, Type};
use zonedb_model::{Row, TableId, Value};
use zonedb_protocol::json::field_value_to_json;

const ONLY_READS: &str = "a statement must be a query, which only reads the world's tables";
/// The pragmas that only describe the tables or SQLite, whatever their argument.
const DESCRIBING_PRAGMAS: [&str; 14] = [
    "collation_list",
    "compile_options",
    "database_list",
    "foreign_key_check",
    "foreign_key_list",
    "function_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "module_list",
    "pragma_list",
    "table_info",
    "table_list",
    "table_xinfo",
];

pub struct Database {
    connection: Connection,
    tables: BTreeMap<TableId, Declared>,
    /// What an empty cell of CSV stands for in the columns of the tables that have been filled.
    pub blanks: Blanks,
}

struct Declared {
    /// Quoted.
    name: String,
    creation: String,
}

impl Database {
    /// A database with all the game's tables, without rows. It writes no file, not even to sort.
    pub fn in_memory(schema: &Schema) -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        connection.pragma_update(None, "temp_store", "memory")?;
        rusqlite::vtab::series::load_module(&connection)?;
        connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
        // Otherwise a misspelt name in double quotes would count as a string.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        Self::new(connection, declare(schema)?)
    }

    /// The same with only these tables, in an empty file that is of no use after a failure.
    pub fn in_file(path: &Path, schema: &Schema, wanted: &[TableId]) -> Result<Self> {
        let (connection, mut tables) = (Connection::open(path)?, declare(schema)?);
        connection.pragma_update(None, "journal_mode", "off")?;
        connection.pragma_update(None, "synchronous", "off")?;
        tables.retain(|id, _| wanted.contains(id));
        Self::new(connection, tables)
    }

    fn new(connection: Connection, tables: BTreeMap<TableId, Declared>) -> Result<Self> {
        for Declared { name, creation } in tables.values() {
            connection
                .execute_batch(creation)
                .with_context(|| format!("SQLite cannot hold the table {name}"))?;
        }
        Ok(Self { connection, tables, blanks: Blanks::default() })
    }

    /// The tables without which the statement does not compile.
    ///
    /// SQLite's authorizer would be quicker, but it does not report a table whose only use is in a join with USING.
    /// A broken view takes each table's place in turn, since a built-in table such as `dbstat` would take a free name.
    pub fn tables_named_by(&self, statement: &str) -> Result<Vec<TableId>> {
        self.prepare(statement)?;
        let mut named = Vec::new();
        for (id, Declared { name, creation }) in &self.tables {
            self.connection.authorizer(None::<fn(AuthContext) -> Authorization>);
            self.connection.execute_batch(&format!(
                "DROP TABLE {name}; CREATE VIEW {name} AS SELECT * FROM \"no such table\""
            ))?;
            named.extend(self.connection.prepare(statement).is_err().then_some(*id));
            self.connection.execute_batch(&format!("DROP VIEW {name}; {creation}"))?;
        }
        Ok(named)
    }

    /// Refuses anything but one query.
    pub fn prepare(&self, statement: &str) -> Result<Statement<'_>> {
        self.connection.authorizer(Some(authorize));
        let prepared = self.connection.prepare(statement).map_err(|error| self.explain(error))?;
        ensure!(prepared.column_count() > 0 && prepared.readonly(), ONLY_READS);
        ensure!(prepared.parameter_count() == 0, "a statement cannot have parameters");
        Ok(prepared)
    }

    fn explain(&self, error: rusqlite::Error) -> anyhow::Error {
        let code = match &error {
            rusqlite::Error::SqlInputError { error, .. } => Some(error.code),
            other => other.sqlite_error_code(),
        };
        match error.to_string() {
            _ if code == Some(ErrorCode::AuthorizationForStatementDenied) => anyhow!(ONLY_READS),
            _ if matches!(error, rusqlite::Error::MultipleStatement) => {
                anyhow!("give one statement at a time")
            }
            text if text.starts_with("no such table") => {
                let names = Vec::from_iter(self.tables.values().map(|it| it.name.as_str()));
                anyhow!("{text}. The game has [{}]", names.join(", "))
            }
            text => anyhow!(text),
        }
    }

    /// Adds migrated rows, which is quickest in the order of their keys.
    pub fn insert(&mut self, schema: &Schema, table: &Table, rows: Vec<Row>) -> Result<()> {
        self.blanks.add(schema, table);
        let (name, marks) = (&self.tables[&table.id].name, ", ?".repeat(table.columns.len()));
        let transaction = self.connection.unchecked_transaction()?;
        let mut insert =
            self.connection.prepare(&format!("INSERT OR IGNORE INTO {name} VALUES (?{marks})"))?;
        for Row { id, cells } in rows {
            insert.raw_bind_parameter(1, id.key().0 as i64)?;
            for (index, column) in (2..).zip(&table.columns) {
                insert.raw_bind_parameter::<usize, _>(index, to_sql(schema, column, column.read(&cells)))?;
            }
            if insert.raw_execute()? == 0 {
                bail!("two shards have the row with the key {}, so one has lost transactions", id.key());
            }
        }
        Ok(transaction.commit()?)
    }
}

/// Some pragmas act while they are compiled, so refusing a compiled statement that writes is not enough.
fn authorize(context: AuthContext) -> Authorization {
    match context.action {
        AuthAction::Pragma { pragma_name, .. }
            if !DESCRIBING_PRAGMAS.iter().any(|it| it.eq_ignore_ascii_case(pragma_name)) =>
        {
            Authorization::Deny
        }
        AuthAction::Attach { .. } | AuthAction::Detach { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    }
}

fn declare(schema: &Schema) -> Result<BTreeMap<TableId, Declared>> {
    let tables = chosen_tables(schema, &[])?;
    // SQLite keeps this prefix for itself.
    let allowed = |table: &Table| match table.name.to_ascii_lowercase().starts_with("sqlite_") {
        true => format!("_{}", table.name),
        false => table.name.clone(),
    };
    let declared = |(table, name): (&Table, String)| {
        let names = [&table.key_name].into_iter().chain(table.columns.iter().map(|column| &column.name));
        let types = ["INTEGER PRIMARY KEY"].into_iter().chain(table.columns.iter().map(type_of));
        let columns = distinct(names.cloned().collect()).into_iter().zip(types);
        let columns = Vec::from_iter(columns.map(|(name, kind)| format!("{} {kind}", quoted(&name))));
        let name = quoted(&name);
        (table.id, Declared { creation: format!("CREATE TABLE {name} ({})", columns.join(", ")), name })
    };
    let names = distinct(tables.iter().copied().map(allowed).collect());
    Ok(tables.into_iter().zip(names).map(declared).collect())
}

/// Numbers the names that SQLite cannot tell apart, such as `hp:1` and `HP:2`. None keeps the plain name, which could mean
/// either.
pub fn distinct(names: Vec<String>) -> Vec<String> {
    let mut unique = Vec::new();
    for (index, name) in names.iter().enumerate() {
        let alike = |others: &[String]| others.iter().filter(|it| it.eq_ignore_ascii_case(name)).count();
        unique.push(if alike(&names) > 1 {
            format!("{name}:{}", alike(&names[..=index]))
        } else {
            name.clone()
        });
    }
    unique
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn type_of(column: &Field) -> &'static str {
    match column.kind {
        Type::Bool | Type::Int { .. } | Type::Key => "INTEGER",
        Type::Float => "REAL",
        Type::Bytes => "BLOB",
        Type::Text | Type::Point | Type::Place { .. } | Type::List(_) | Type::Struct(_) | Type::Enum(_) => {
            "TEXT"
        }
    }
}

fn to_sql(schema: &Schema, column: &Field, value: Value) -> Sql {
    match value {
        Value::Null => Sql::Null,
        Value::Bool(flag) => Sql::Integer(flag.into()),
        Value::Int(int) if !matches!(column.kind, Type::Enum(_)) => Sql::Integer(int),
        Value::Float(float) => Sql::Real(float),
        Value::Text(text) => Sql::Text(text),
        Value::Bytes(bytes) => Sql::Blob(bytes),
        compound => Sql::Text(match field_value_to_json(schema, column, &compound) {
            Json::String(variant) => variant,
            json => json.to_string(),
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAME: &str = "import { t, table } from 'zonedb';
        export const hero = table({ id: t.key(), guild: t.string(), hp: t.u8(), HP: t.u8() });
        export const order = table({ id: t.key(), guild: t.string() });
        export const sqlite_x = table({ id: t.key() });
        export const dbStat = table({ id: t.key(), name: t.string() });
        export const json_tree = table({ id: t.key() });";

    fn schema() -> Schema {
        zonedb_script::compile(&zonedb_script::Sources::single(GAME), None).unwrap().schema
    }

    #[test]
    fn exactly_the_tables_that_a_statement_names_are_found() {
        let schema = schema();
        for (statement, expected) in [
            ("select 'hero'; -- order", &[][..]),
            ("select count(*) from HERO", &["hero"]),
            ("select 1 from hero join [order] using (guild)", &["hero", "order"]),
            ("with hero as (select * from main.\"order\") select * from hero", &["order"]),
            ("select \"hp:1\", \"HP:2\" from hero where id in _sqlite_x", &["hero", "sqlite_x"]),
            ("select count(*) from dbstat", &["dbStat"]),
            ("select 1 from (select 'a' as name) join dbStat using (name)", &["dbStat"]),
            ("select * from json_tree", &["json_tree"]),
            ("select * from json_each('[1]'), pragma_table_info('hero'), sqlite_schema", &[]),
        ] {
            let ids = Database::in_memory(&schema).unwrap().tables_named_by(statement).unwrap();
            let mut names = Vec::from_iter(ids.iter().map(|id| &schema.table(*id).unwrap().name));
            names.sort();
            assert_eq!(names, expected, "{statement}");
        }
    }

    #[test]
    fn a_query_has_the_functions_of_an_ordinary_sqlite() {
        let database = Database::in_memory(&schema()).unwrap();
        for statement in [
            "select floor(sqrt(10)) + ceil(ln(1)) + pow(2, 0) + mod(1, 2) = 5",
            "select sum(value) = 6 from generate_series(1, 3)",
            "select count(*) = 1 from pragma_table_list where name = 'hero'",
            "select count(*) = 4 from pragma_table_xinfo('hero')",
            "select count(*) = 0 from pragma_index_list('hero'); -- none",
        ] {
            database.tables_named_by(statement).unwrap();
            assert_eq!(
                database.prepare(statement).unwrap().query_row([], |row| row.get(0)),
                Ok(true),
                "{statement}"
            );
        }
    }

    #[test]
    fn anything_but_one_query_is_refused_and_makes_no_file() {
        let (schema, folder) = (schema(), tempfile::tempdir().unwrap());
        let path = folder.path().join("other").display().to_string();
        for (statement, why) in [
            ("delete from hero returning id", ONLY_READS),
            ("create table more (id)", ONLY_READS),
            ("begin", ONLY_READS),
            ("", ONLY_READS),
            ("pragma temp_store = file", ONLY_READS),
            (&format!("attach '{path}' as other"), ONLY_READS),
            (&format!("vacuum into '{path}'"), ONLY_READS),
            ("select 1; delete from hero", "one statement"),
            ("select ?", "parameters"),
            ("select \"gild\" from hero", "no such column"),
            ("select hp from hero", "no such column"),
            ("select * from heroes", "\"hero\""),
        ] {
            let refusal = Database::in_memory(&schema).unwrap().tables_named_by(statement).unwrap_err();
            assert!(refusal.to_string().contains(why), "{statement}: {refusal}");
        }
        let database = Database::in_memory(&schema).unwrap();
        let loaded = database.prepare(&format!("select load_extension('{path}')")).unwrap().exists([]);
        assert!(loaded.is_err_and(|why| why.to_string().contains("not authorized")));
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
