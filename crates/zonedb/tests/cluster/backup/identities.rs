//! A restore keeps the registry of keys, and the record of the guests' secret.

use super::{Store, backed_up_past, now};
use crate::front_door::{Wire, hello};
use crate::harness::{Cluster, Shape};
use crate::identities::{SHARED_KEY, TWINS, client, jwt, sign_in};
use serde_json::json;

#[tokio::test]
async fn a_restored_world_knows_whose_each_key_is_and_which_secret_its_guests_need() {
    let (store, old) = (Store::in_folder(), Cluster::start(Shape::default()).await);
    client(&old, TWINS[0]).await.call("join", json!({})).await.unwrap();
    Wire::greet(&old.gateways[0], hello("")).await.unwrap();
    old.gateways[0].wait_for_log("recorded which secret signs").await;
    let mut agent = store.agent(&old);
    agent.start();
    backed_up_past(&old, backed_up_past(&old, now()).await).await;
    agent.kill();

    let (mut new, _) = store.restore(Shape::default(), &[]).await;
    new.add_gateway().start();
    new.wait_ready().await;
    assert_ne!(sign_in(&new.gateways[0], &jwt(TWINS[1])).await.unwrap(), SHARED_KEY);
    assert_eq!(sign_in(&new.gateways[0], &jwt(TWINS[0])).await, Ok(SHARED_KEY));

    let gateway = new.add_gateway();
    gateway.set("--signing-secret", "a secret that has signed for no guest");
    gateway.start();
    assert_eq!(gateway.wait().await.code(), Some(1));
}
