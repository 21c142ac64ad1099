//! Requests that are under way during a publish.

use crate::rig::Rig;
use std::time::Duration;
use zonedb_model::access::{Claims, Rules};
use zonedb_model::request::{Ask, Decline};
use zonedb_model::schema::{CallDef, Extension, Schema};
use zonedb_model::{Cells, TableId, Timestamp};
use zonedb_protocol::{Call, ClientMessage};

#[test]
fn calls_and_arrivals_are_sent_again_with_the_claims_that_the_new_game_reads() {
    let calls = vec![CallDef { name: "own".into(), table: TableId(0), key: None, params: Vec::new() }];
    let mut rig = Rig::new(Schema { calls: calls.clone(), ..Schema::default() }, |_| {});
    let claim = |name: &str| (name.to_owned(), "true".to_owned());
    rig.claims = Claims { roles: Vec::new(), values: vec![claim("suspended"), claim("private")] }.into();
    let id = rig.connect(1, None);
    let schema = Schema { calls, presence: Some(TableId(0)), ..Schema::default() };
    rig.publish(schema.clone());
    let call =
        Call { number: 1, name: "own".into(), args: Cells::default(), settled_below: 1, born: Timestamp(0) };
    rig.gateway.on_client(rig.now, id, ClientMessage::Call(call));
    rig.pass(Duration::from_millis(100), |_| Err(Decline::Early));

    let rules = Rules { claims: vec!["suspended".into()], ..Rules::default() };
    rig.publish(Schema { extensions: vec![Extension::Access(rules)], ..schema });
    let mut latest = [const { None }; 3];
    rig.pass(Duration::from_millis(200), |ask| {
        match ask {
            Ask::Call(call) => {
                latest[0] = Some((call.game_version, call.claims.clone()));
                latest[1] = call.arrival.as_ref().map(|news| (news.game_version, news.claims.clone()));
            }
            Ask::Presence(news) => latest[2] = Some((news.game_version, news.claims.clone())),
            _ => {}
        }
        Err(Decline::Early)
    });
    let readable = Claims { roles: Vec::new(), values: vec![claim("suspended")] };
    assert_eq!(latest, [(); 3].map(|()| Some((3, Some(readable.clone().into())))));
}
