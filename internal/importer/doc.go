// Package importer turns the files that an operator already has into plans and inventories.
//
// Public keys and signed ceremony responses become plan text. What package host reads from
// resolvers' files, and package signals from key-tag logs, becomes dated rows of an inventory.
package importer
