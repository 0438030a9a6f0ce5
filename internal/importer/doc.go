// Package importer turns the files that an operator already has into plans and inventories.
//
// Public keys and signed ceremony responses become plan text. Resolvers' anchor
// files and key-tag signals become rows of an inventory.
package importer
