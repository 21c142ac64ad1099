# access-25: Through an edge, an address could make 120 guests a minute for each gateway

**Status:** fixed

## How it showed

With four gateways, one address made 480 guests in 3 s through one edge.

## Cause

Each gateway counts new guests by itself, and the edge chose the gateway by a session that the client chooses.

## Fix

The edge chooses the gateway of a client without a credential by its address, unless that is loopback. Every edge makes the same choice, so the count is in one place for as long as that gateway is usable.

## Test

`the_new_guests_of_one_address_all_go_to_one_gateway_whatever_sessions_they_choose` in `edge`.

## Cost

Behind a balancer that sends no PROXY headers, all new guests have one address. They now share one limit, and begin on one gateway.

## Review

An independent review looked for a hello that has a credential and still makes a new guest, which would escape the choice by address. There is none.
