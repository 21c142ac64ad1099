//! The guide to a purchase that an outside service confirms, with its game and its backend.

use crate::access::jwt;
use crate::backup::{stderr_of_failure, stdout};
use crate::harness::{Port, eventually, patiently};
use crate::ticks::code_of;
use crate::types::start;
use serde_json::json;
use std::process::Stdio;
use zonedb_model::{Key, ShardId};

const GUIDE: &str = include_str!("../../../../docs/guides/purchase.md");

#[tokio::test]
async fn each_payment_is_delivered_once_or_refunded_through_repeats_a_crossing_and_a_failover() {
    let mut cluster = start(&code_of(GUIDE)).await;
    let (client, dead) = (cluster.client(Key(7)).await, Port::reserve());
    let gateways = format!("{},{}", dead.address, cluster.gateways[0].address);
    let report = |role: &str, who: u64, order: i64, payment: &str, cents: u32| {
        let script = GUIDE.split_once("```python\n").unwrap().1.split("```").next().unwrap();
        let mut python = tokio::process::Command::new("python3");
        python.args(["-c", script, &who.to_string(), &order.to_string(), payment, &cents.to_string()]);
        python.env("GATEWAYS", &gateways).env("JWT", jwt(900, json!({ "roles": [role] })));
        let child = python.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        async { patiently("the backend", child.wait_with_output()).await.unwrap() }
    };
    let commit = async |name, args: serde_json::Value| {
        eventually(name, async || client.call(name, args.clone()).await.ok()).await.value
    };
    commit("join", json!({})).await;
    let order = commit("buy", json!({ "pack": "pouch" })).await.as_int().unwrap();
    assert_eq!(commit("buy", json!({ "pack": "pouch" })).await.as_int(), Some(order));

    assert!(stderr_of_failure(report("gm", 7, order, "free", 199).await).contains("`service`"));
    for (who, order, cents) in [(7, order, 1), (8, order, 199), (7, 12345, 199)] {
        let payment = format!("wrong {who} {order} {cents}");
        assert_eq!(stdout(report("service", who, order, &payment, cents).await), "refund\n");
    }

    // The bug sockets-13. A refunded payment stays so once an order fits it, also if its player had yet to join.
    let late = cluster.client(Key(8)).await;
    eventually("the late player", async || late.call("join", json!({})).await.ok()).await;
    let fitting = late.call("buy", json!({ "pack": "pouch" })).await.unwrap().value.as_int().unwrap();
    assert_eq!(stdout(report("service", 8, fitting, &format!("wrong 8 {order} 199"), 199).await), "refund\n");

    // The player has paid twice for one order, and each payment is reported three times.
    let payments = ["first", "second"].repeat(3);
    let reports = Vec::from_iter(payments.iter().map(|payment| report("service", 7, order, payment, 199)));
    commit("walk", json!({ "to": { "x": 5, "y": 5 } })).await;
    let writer = cluster.writer(ShardId(0)).await;
    cluster.nodes[writer].kill();
    let mut answers = Vec::new();
    for report in reports {
        answers.push(stdout(report.await).trim().to_owned());
    }
    let (winner, pair) = if answers[0] == "delivered" {
        ("first", ["delivered", "refund"])
    } else {
        ("second", ["refund", "delivered"])
    };
    assert_eq!(answers, pair.repeat(3));
    assert_eq!(stdout(report("service", 7, order, winner, 199).await), "delivered\n");

    let next = commit("buy", json!({ "pack": "pouch" })).await.as_int().unwrap();
    let wallet = client.subscribe("wallet", json!({})).await.unwrap();
    eventually("the next order", async || wallet.row("order", Key(next as u64))).await;
    assert_ne!(next, order);
    assert_eq!(wallet.row("order", Key(order as u64)).unwrap().to_json()["payment"], winner);
    assert_eq!(wallet.row("player", Key(7)).unwrap().to_json()["gems"], 100);
}
