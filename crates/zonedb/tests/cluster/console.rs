//! The console's routes. Its page is tested in a browser, in `clients/typescript/test/console.test.ts`.

use crate::harness::{ADMIN_TOKEN, Cluster, Shape, eventually, get_with};

/// Bug ember-4.
#[tokio::test]
async fn it_first_opens_while_the_only_node_that_its_gateway_joined_hangs() {
    let cluster = &mut Cluster::start(Shape::default()).await;
    let seed = cluster.nodes[0].address;
    let gateway = cluster.add_gateway();
    gateway.set("--join", seed);
    gateway.start();
    gateway.wait_ready().await;
    let (http, header) = (gateway.http, format!("Authorization: Bearer {ADMIN_TOKEN}\r\n"));
    cluster.nodes[0].pause();
    for path in ["/console/api/status", "/console/api/zones/1/tables/player"] {
        eventually(path, async || get_with(http, path, &header).await.filter(|(status, _)| *status == 200))
            .await;
    }
}
