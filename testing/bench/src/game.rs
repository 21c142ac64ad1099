//! Driftmere's tables and arguments, looked up by name in its schema.

use crate::workload::Kind;
use rand::RngCore;
use rand::rngs::SmallRng;
use zonedb_model::schema::{Field, Schema};
use zonedb_model::{Cells, TableId, Value};

pub struct Driftmere {
    pub schema: Schema,
    tables: [TableId; 5],
}

impl Driftmere {
    pub fn new(schema: Schema) -> Self {
        let tables =
            Kind::ALL.map(|kind| schema.table_named(kind.name()).expect("Driftmere has this table").id);
        Self { schema, tables }
    }

    pub fn table(&self, kind: Kind) -> TableId {
        self.tables[kind as usize]
    }

    /// The table of rooms, which the game has only if the workload has rooms.
    pub fn vault(&self) -> TableId {
        self.schema.table_named("vault").expect("the workload has rooms").id
    }

    pub fn call_args<const N: usize>(&self, call: &str, args: [(&str, Value); N]) -> Cells {
        named(&self.schema.call_named(call).expect("Driftmere has this call").params, args)
    }

    pub fn query_args<const N: usize>(&self, query: &str, args: [(&str, Value); N]) -> Cells {
        named(&self.schema.query_named(query).expect("Driftmere has this query").params, args)
    }
}

/// Nulls are left out.
fn named<const N: usize>(params: &[Field], args: [(&str, Value); N]) -> Cells {
    let id =
        |name: &str| params.iter().find(|param| param.name == name).expect("Driftmere has this parameter").id;
    Cells::new(
        args.into_iter().filter(|(_, value)| *value != Value::Null).map(|(name, value)| (id(name), value)),
    )
}

/// Bytes that do not compress.
pub fn payload(bytes: u32, rng: &mut SmallRng) -> Value {
    let mut payload = vec![0; bytes as usize];
    rng.fill_bytes(&mut payload);
    Value::Bytes(payload)
}
