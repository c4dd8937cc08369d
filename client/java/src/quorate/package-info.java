/** Client of a quorate node's HTTP API. It needs only Java 17. */
package quorate;
